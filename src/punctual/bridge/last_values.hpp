#pragma once

#include "punctual/bridge/process_image.hpp"
#include "punctual/values/revisions.hpp"
#include "punctual/wire/last_arrivals.hpp"

namespace punctual::bridge {

/// After a start, finds the last value of each flow that has none yet, and if that is a fault, the last sound one. It
/// does no I/O.
///
/// Gateways remember each flow's last value, and tell all at once. History, which is slow, is searched for those that
/// they may have forgotten. A row's date is by clocks that may have been stepped since, so only the gateway that heard
/// a value can give its age. See journal/modbus-maps.md.
class LastValues {
public:
    /// How long a value may have been stale and still be found. Each silent flow costs the gateways a search so long.
    static constexpr Duration reach = 1h;

    /// As `ControllerClient::ask_last_arrivals` and `history_from`.
    using Ask = std::function<bool(Address gateway, wire::OnLastArrivals answer)>;
    using Date = std::function<UtcTime(Instant since)>;

    /// The port must stop before this does.
    LastValues(ControlPort& port, ProcessImage& image, bool with_valves, Ask ask, Date date);

    /// Asks what has fallen due. Call it a few times a second.
    void poll();
    /// Whether every search has ended, and each gateway that was asked has answered.
    [[nodiscard]] bool done() const;

private:
    /// One gateway's memory.
    struct Witness {
        Instant ask_at = Instant::min();
        Instant started = never;  ///< Once it has answered.
    };
    /// The latest that is known of a flow.
    struct Found {
        wire::LastArrival arrival;
        bool is_remembered = false;  ///< Otherwise only history has it, and its `sent_after` means nothing.
        bool is_last = false;        ///< No later one had been acknowledged at the start.
    };
    struct Search {
        FlowSpec flow;
        Duration span{};                   ///< How far it looks back from the start.
        UtcTime from;                      ///< The date that stands for that.
        std::optional<HistoryRow> newest;  ///< So far. The search goes on from there.
        std::optional<Payload> sound;      ///< The newest so far that is no fault.
        Duration pause = 1s;               ///< Before the next try, if history is incomplete. It doubles.
    };

    void ask_gateways();
    void on_memory(Address gateway, const wire::LastArrivals& memory);
    void search_all();
    void ask_history(Search search);
    void on_answer(Search search, const History& answer);
    void on_last_row(const HistoryRow& row);
    void restore(const Found& found);
    [[nodiscard]] bool is_wanted(FlowId flow) const;
    [[nodiscard]] bool has_present_meaning(const PastFormats& past, FlowId flow, const Payload& payload) const;

    ControlPort& port_;
    ProcessImage& image_;
    bool with_valves_;
    Ask ask_;
    Date date_;
    Instant started_;
    std::map<Address, Witness> witnesses_;
    std::map<FlowId, Found> found_;
    UtcTime searched_from_;                   ///< The date of the start, as it seemed when the searches began.
    std::multimap<Instant, Search> waiting_;  ///< By when each is due.
    std::size_t running_ = 0;
    Instant charged_to_;                   ///< The searches' time up to here is in `paid_until_`.
    Instant paid_until_ = Instant::min();  ///< When they will have had no more than their share of the time.
};

}  // namespace punctual::bridge
