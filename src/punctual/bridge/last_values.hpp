#pragma once

#include "punctual/bridge/process_image.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::bridge {

/// After a start, looks up in history the last value of each flow that has none yet, and if that is a fault, the last
/// sound one. It does no I/O.
///
/// History has the gateways' time of day, and this machine's may differ. So ages come from one live reading, whose
/// time is known on both clocks once its own row has been looked up. See journal/modbus-maps.md.
class LastValues final : private ControlListener {
public:
    /// How long a value may have been stale and still be found. Each silent flow costs the gateways a search so long.
    static constexpr Duration reach = 1h;

    /// `time_of_day` only says where to begin the search. The port must stop before this does.
    LastValues(ControlPort& port, ProcessImage& image, bool with_valves, UtcTime time_of_day);

    /// Asks what has fallen due. Call it a few times a second.
    void poll();
    /// Whether every search has ended, and all that was found has its age.
    [[nodiscard]] bool done() const { return waiting_.empty() && running_ == 0 && undated_.empty(); }

private:
    struct Search {
        FlowSpec flow;
        Duration span{};                   ///< How far it looks back from the start.
        std::optional<HistoryRow> newest;  ///< So far. The search goes on from there.
        std::optional<Payload> sound;      ///< The newest so far that is no fault.
        Duration pause = 1s;               ///< Before the next try, if history is incomplete. It doubles.
    };

    void on_reading(const Reading& reading) override;
    void search_all();
    void ask(const Search& search);
    void on_answer(Search search, const History& answer);
    [[nodiscard]] bool has_present_meaning(const PastFormats& past, const HistoryRow& row) const;
    void restore(const HistoryRow& row);

    ControlPort& port_;
    ProcessImage& image_;
    bool with_valves_;
    Instant started_;
    UtcTime own_date_;             ///< Of the start, by this machine's clock.
    std::optional<UtcTime> date_;  ///< The latest that the gateways' clocks can have shown at the start.
    Instant next_dating_;          ///< From when a live reading is to be looked up.
    Duration dating_span_ = 2s;
    std::multimap<Instant, Search> waiting_;  ///< By when each is due.
    std::size_t running_ = 0;
    Instant charged_to_;                   ///< The searches' time up to here is in `paid_until_`.
    Instant paid_until_ = Instant::min();  ///< When they will have had no more than their share of the time.
    std::vector<HistoryRow> undated_;
};

}  // namespace punctual::bridge
