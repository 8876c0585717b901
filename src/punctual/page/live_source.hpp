#pragma once

#include <unordered_map>

#include "punctual/controller/control_port.hpp"
#include "punctual/page/source.hpp"

namespace punctual::page {

/// Keeps a board of the last five minutes, from what a controller is told. That should be an observer: this opens
/// every flow. Make it and call it on the port's thread, once the port has its directory.
class LiveSource final : private ControlListener {
public:
    LiveSource(const Plant& plant, ControlPort& port, UtcTime time_of_day);

    /// Call once a second.
    void note_paths();
    [[nodiscard]] Source& source() { return source_; }

private:
    struct Watched {
        std::size_t place = 0;
        std::optional<Serial> last_serial;
    };

    struct Seen {
        std::size_t flow = 0;
        TrueTime at;
        Duration delay{};
        std::uint32_t missed_before = 0;
    };

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_gateway(const GatewayStatus& status) override;
    void on_directory(const Directory& directory) override;
    [[nodiscard]] TrueTime since_start(Instant instant) const { return TrueTime{instant - started_}; }

    ControlPort& port_;
    Instant started_;
    Source source_;
    std::unordered_map<FlowId, Watched> flows_;
    std::vector<Seen> waiting_;  ///< For the board, while another thread has it.
};

}  // namespace punctual::page
