#include <algorithm>
#include <utility>

#include "punctual/report/flow_case.hpp"

namespace punctual::report {
namespace {

/// What the record says of one payload.
struct Trace {
    std::optional<std::size_t> place;  ///< In `sent`.
    std::optional<TrueTime> timely;    ///< Its first hand-over within D.
    bool seen = false;
    bool receipted = false;
    bool confirmed = false;  ///< By a true receipt, within D + 1 s.
    bool prompt = false;     ///< By one within D.
};
using Traces = PagedVector<Trace>;

Traces trace_sending(const FlowCase& flow, Breaches& breaches) {
    const FlowRows& rows = flow.rows;
    Traces traces(rows.distinct_payloads());
    bool sound = std::ranges::is_sorted(rows.states.changes(), {}, &Change::at);
    for (const Sightings* file : {&rows.sent, &rows.delivered, &rows.confirmed}) {
        sound = sound && std::ranges::is_sorted(*file, {}, &Sighting::at);
    }
    for (std::size_t i = 0; i < rows.sent.size(); ++i) {
        if (std::exchange(traces.edit(rows.sent[i].payload).place, i)) sound = false;
    }
    if (!sound)
        breaches.add(Rule::bad_record, flow.flow.name, "a payload repeats in sent.csv, or rows are out of time order");
    return traces;
}

/// Returns the payloads that were handed over, once each.
PagedVector<PayloadId> trace_handovers(const FlowCase& flow, Traces& traces, Breaches& breaches) {
    const FlowRows& rows = flow.rows;
    const std::string& name = flow.flow.name;
    PagedVector<PayloadId> seen;
    std::size_t newest = 0;
    for (const auto [at, payload] : rows.delivered) {
        Trace& trace = traces.edit(payload);
        if (!trace.place || at <= rows.sent[*trace.place].at) {
            breaches.add(Rule::altered, name, "{} at {} us had not been sent", rows.hex(payload), in_us(at));
            continue;
        }
        if (trace.seen || *trace.place < newest) {
            breaches.add(trace.seen ? Rule::duplicate : Rule::reordered, name, "{} at {} us", rows.hex(payload),
                         in_us(at));
        } else {
            newest = *trace.place;
        }
        if (const Duration delay = at - rows.sent[*trace.place].at; delay > flow.flow.spec.deadline) {
            breaches.add(Rule::late, name, "{} took {} us", rows.hex(payload), delay.count());
        } else if (!trace.timely) {
            trace.timely = at;
        }
        if (!std::exchange(trace.seen, true)) seen.push_back(payload);
    }
    return seen;
}

/// Returns the payloads that got a receipt, once each.
PagedVector<PayloadId> trace_receipts(FlowCase& flow, Traces& traces, Breaches& breaches) {
    const FlowRows& rows = flow.rows;
    const Duration deadline = flow.flow.spec.deadline;
    PagedVector<PayloadId> receipted;
    for (const auto [at, payload] : rows.confirmed) {
        Trace& trace = traces.edit(payload);
        if (!std::exchange(trace.receipted, true)) receipted.push_back(payload);
        if (!trace.place || !trace.timely || at < *trace.timely) {
            breaches.add(Rule::false_receipt, flow.flow.name, "{} at {} us", rows.hex(payload), in_us(at));
            continue;
        }
        const Duration wait = at - rows.sent[*trace.place].at;
        if (wait <= deadline + receipt_wait) trace.confirmed = true;
        if (wait <= deadline && !std::exchange(trace.prompt, true)) ++flow.prompt_receipts;
    }
    flow.receipts = receipted.size();
    return receipted;
}

/// What was sent before a blackout may be safe already. What was sent in one can't be until it ends.
void check_dark_acknowledgements(const FlowCase& flow, const Sightings& told, Breaches& breaches) {
    const Sightings& sent = flow.rows.sent;
    for (const Span& dark : flow.blackouts.dark) {
        PagedVector<bool> unsafe(flow.rows.distinct_payloads());
        for (std::size_t i = place_of(sent, dark.from + telling), end = place_of(sent, dark.until); i < end; ++i) {
            unsafe.edit(sent[i].payload) = true;
        }
        for (std::size_t i = place_of(told, dark.from), end = place_of(told, dark.until); i < end; ++i) {
            if (!unsafe[told[i].payload]) continue;
            breaches.add(Rule::unreplicated, flow.flow.name,
                         "acknowledged after {} us, with fewer than two gateways running", in_us(dark.from));
            break;
        }
    }
}

}  // namespace

void check_delivery(FlowCase& flow, Breaches& breaches) {
    const FlowRows& rows = flow.rows;
    const bool down = flow.flow.spec.direction == Direction::down;
    Traces traces = trace_sending(flow, breaches);
    const auto seen = trace_handovers(flow, traces, breaches);
    const auto receipted = trace_receipts(flow, traces, breaches);
    for (const PayloadId payload : down ? receipted : seen) {
        if (const int disks = rows.disks_with(payload); disks < 2) {
            breaches.add(Rule::unreplicated, flow.flow.name, "{} is on {} disks", rows.hex(payload), disks);
        }
    }
    check_dark_acknowledgements(flow, down ? rows.confirmed : rows.delivered, breaches);

    for (const auto [at, payload] : rows.sent) {
        const Trace trace = traces[payload];
        Fate fate;
        fate.promised = rows.states.at(at).state == State::admitted;
        fate.on_time = down ? trace.confirmed : trace.timely.has_value();
        if (trace.place && trace.timely) fate.delay = *trace.timely - rows.sent[*trace.place].at;
        flow.fates.push_back(fate);
    }
}

}  // namespace punctual::report
