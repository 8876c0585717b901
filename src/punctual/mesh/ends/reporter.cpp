#include "punctual/mesh/ends/reporter.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// The lease is 2 s, and the rest of it is for the journey.
constexpr Duration usual_silence = 1350ms;
/// The rest of the lease is for a fade of the only link.
constexpr Duration shaky_silence = 300ms;
constexpr Duration shortest_silence = 100ms;
/// A budget that lasts no longer than this leaves no time to wait for company at every hop.
constexpr Duration urgent_budget = 600ms;
constexpr Duration first_report_gap = 1s;
constexpr Duration longest_report_gap = 30s;
constexpr Duration shed_report_gap = 5s;
constexpr Duration shortest_report_gap = 200ms;

}  // namespace

Reporter::Reporter(Instant now, const FlowSpec& flow, Forwarder& forwarder, const MessageKey& key, const Blocks& blocks,
                   Random& random)
    : forwarder_(forwarder),
      key_(key),
      blocks_(blocks),
      random_(random),
      proved_at_(now),
      reported_at_(now - shortest_report_gap),
      report_at_(now),
      report_gap_(first_report_gap) {
    change(flow);
    silence_ = longest_silence_;
}

void Reporter::on_proof_sent(Instant now) {
    proved_at_ = now;
    silence_ = forwarder_.is_shaky(now) ? std::min(longest_silence_, shaky_silence) : longest_silence_;
}

void Reporter::change(const FlowSpec& flow) {
    flow_ = flow;
    longest_silence_ = usual_silence;
    urgent_ = false;
    if (flow.direction == Direction::down) return;
    // The controller must charge silence at the flow's fastest rate, so one silence may use only part of its budget.
    const Duration budget = time_for(miss_budget(flow.q), flow, flow.min_period);
    // No promise can be had, and heartbeats would only take the air.
    if (budget <= std::min(shortest_silence, flow.period)) return;
    longest_silence_ = std::clamp(budget / 3, shortest_silence, usual_silence);
    urgent_ = budget <= urgent_budget;
    // After one miss, the controller must know a second after each reading that no burst has begun, or mark the flow.
    const Duration slice = 1s + flow.deadline / 2;
    if (flow.period > slice && slice < usual_silence)
        longest_silence_ = slice / ((slice + longest_silence_ - 1us) / longest_silence_);
}

void Reporter::hurry(Instant now) {
    routine_ = false;
    report_gap_ = first_report_gap;
    report_at_ = std::min(report_at_, std::max(now, reported_at_ + shortest_report_gap));
}

void Reporter::send(Instant now, Serial next_serial, const std::optional<PathReport>& path,
                    std::optional<Serial> steady_from) {
    on_proof_sent(now);
    if (!path) {
        routine_ = false;
        report_gap_ = first_report_gap;
        report_at_ = now + shortest_report_gap;
        return;
    }
    ProofBody body{.beat = ++beat_};
    const bool fits = path->verdict == Verdict::fits;
    if (now >= report_at_ || !fits) {
        body.report = {.path = *path, .next_serial = next_serial, .steady_from = steady_from, .boot = blocks_.report()};
        reported_at_ = now;
        routine_ = fits;
        report_at_ = now + (fits ? random_.between(report_gap_ * 3 / 4, report_gap_) : first_report_gap);
        report_gap_ = fits ? std::min(2 * report_gap_, longest_report_gap) : first_report_gap;
        // The air is short, and there is no lease to keep.
        if (path->verdict == Verdict::shed && shed_reported_) proved_at_ = report_at_ = now + shed_report_gap;
        shed_reported_ = path->verdict == Verdict::shed;
    }
    submit(now, next_serial, body, urgent_ && fits);
}

void Reporter::tell_of_gap(Instant now, Serial serial, Duration gap) {
    if (gap >= scaled(flow_.min_period, untold_gap)) return;
    // A busy host may make every other gap a little short.
    if (gap >= flow_.min_period * 3 / 4 && now < gap_told_at_ + short_gap_repeat) return;
    gap_told_at_ = now;
    submit(now, serial, {.beat = ++beat_, .short_gap = gap},
           time_for(miss_budget(flow_.q), flow_, gap) <= urgent_budget);
}

void Reporter::submit(Instant now, Serial next_serial, const ProofBody& body, bool urgent) {
    Message proof = make_message(Kind::proof, flow_, next_serial, encode(body), now + notice_life, key_);
    proof.urgent = urgent;
    forwarder_.submit(now, proof);
}

}  // namespace punctual::mesh
