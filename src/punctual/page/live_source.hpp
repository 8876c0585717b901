#pragma once

#include <set>
#include <unordered_map>

#include "punctual/controller/control_port.hpp"
#include "punctual/page/source.hpp"

namespace punctual::page {

/// Keeps a board of the last five minutes, from what a controller is told. That should be an observer: this opens
/// every flow. Make it and call it on the port's thread, once the port has its directory.
class LiveSource final : private ControlListener {
public:
    static constexpr Duration running_gap = 25ms;

    /// `reread` gives the plant's files as they are now, if it can, for the places of devices that were added or moved.
    LiveSource(const Plant& plant, ControlPort& port, UtcTime time_of_day,
               std::function<std::optional<Plant>()> reread = {});

    /// Call once a second.
    void note_paths();
    /// Call with each change of the gateways' survey and plan.
    void note_links(const wire::NodeLinks& node);
    /// Call when the list of devices or the limits have been saved.
    void note_moves();
    /// Call at every `running_gap`. What this process misses while it is held up is not the plant's miss.
    void note_running();
    [[nodiscard]] Source& source() { return source_; }

private:
    struct Watched {
        std::size_t place = 0;
        std::optional<Serial> last_serial;
        Instant last_sent;
        std::optional<FlowStatus> told;  ///< A valve's, by the last `on_status`.
    };

    struct Seen {
        std::size_t flow = 0;
        TrueTime at;
        Duration delay{};
        std::uint32_t missed_before = 0;
        Duration since_last{};  ///< Between the sending of the last reading that came, and of this one.
        Sample sample;
    };

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_gateway(const GatewayStatus& status) override;
    void on_failed_safe(const FailSafe& action) override;
    void on_directory(const Directory& directory) override;
    /// A flow's state for the board. A valve that stands at no command is degraded, whatever its promise.
    [[nodiscard]] report::Change change_of(const FlowStatus& status) const;
    /// With the source's mutex held. No status says that a valve has failed safe, or has obeyed a command again.
    void review_valve(Watched& valve, const FlowStatus& present);
    /// With the source's mutex held.
    void add_waiting();
    [[nodiscard]] TrueTime since_start(Instant instant) const { return TrueTime{instant - started_}; }

    ControlPort& port_;
    Instant started_;
    std::function<std::optional<Plant>()> reread_;
    Instant ran_at_ = never;
    Instant resumed_ = Instant::min();
    Source source_;
    std::unordered_map<FlowId, Watched> flows_;
    std::vector<Seen> waiting_;  ///< For the board, while another thread has it.
    std::vector<std::pair<TrueTime, wire::NodeLinks>> waiting_links_;
};

}  // namespace punctual::page
