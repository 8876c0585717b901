#include "punctual/values/revisions.hpp"

#include <fmt/format.h>

namespace punctual {
namespace {

/// The most that the clock of the machine which made a change is taken to be ahead of the gateways'.
constexpr Duration clock_error = 24h;

FormatRevision revision_of(const PayloadFormat& format, UtcTime since) {
    return {format.flow().id, since, format.flow().payload_bytes, format.variables()};
}

std::string mistake_of(const PayloadFormat& format, const std::vector<FormatRevision>& past) {
    const std::size_t bytes = bytes_of(format.variables());
    const std::size_t count = format.variables().size();
    const std::vector<double>& fail_safe = format.instrument().fail_safe;
    if (count == 0 || count > most_variables || bytes > format.flow().payload_bytes ||
        (!fail_safe.empty() && fail_safe.size() != count))
        return fmt::format("needs 1 to {} values that fit its payload, all or none with a fail-safe", most_variables);
    const auto rival = [&](std::size_t size) {
        return std::ranges::find_if(past, [&](const FormatRevision& old) {
            return old.payload_bytes == size && !same_layout(old.variables, format.variables());
        });
    };
    const auto old = rival(format.flow().payload_bytes);
    if (old == past.end()) return {};
    std::size_t unused = std::max<std::size_t>(bytes + 1, min_payload_bytes);
    while (rival(unused) != past.end()) ++unused;
    return fmt::format(
        "has run with the values {:?} in {} bytes, and only their size tells old messages from new ones: {}give the "
        "flow another name",
        to_text(old->variables), old->payload_bytes,
        unused <= max_payload_bytes ? fmt::format("set its payload_bytes to {}, or ", unused) : "");
}

}  // namespace

std::span<const FormatRevision> revisions_of(const Instruments& instruments, FlowId flow) {
    return {std::ranges::lower_bound(instruments.revisions, flow, {}, &FormatRevision::flow),
            std::ranges::upper_bound(instruments.revisions, flow, {}, &FormatRevision::flow)};
}

std::vector<std::string> revise_formats(Directory& next, const Directory& before, UtcTime now) {
    std::map<FlowId, PayloadFormat> old_formats = formats_of(before);
    // One that left no revision had a bare float of the default size.
    for (const RemovedFlow& flow : before.past.flows)
        old_formats.try_emplace(flow.id, FlowSpec{.id = flow.id}, Instrument{flow.id});
    const std::map<FlowId, PayloadFormat> formats = formats_of(next);
    std::vector<FormatRevision> added;
    std::vector<std::string> mistakes;
    for (const FlowEntry& flow : next.flows) {
        const PayloadFormat& format = formats.at(flow.spec.id);
        const auto kept = revisions_of(before.instruments, flow.spec.id);
        std::vector<FormatRevision> all(kept.begin(), kept.end());
        if (const auto old = old_formats.find(flow.spec.id); all.empty() && old != old_formats.end())
            all.push_back(revision_of(old->second, {}));
        if (const std::string mistake = mistake_of(format, all); !mistake.empty())
            mistakes.push_back(fmt::format("flow {:?} {}", flow.name, mistake));
        all.push_back(revision_of(format, all.empty() ? UtcTime{} : std::max(now, all.back().since + 1us)));
        const auto says_nothing = [&](const FormatRevision& revision) {
            return revision.payload_bytes == flow.spec.payload_bytes && revision.variables == Instrument{}.variables;
        };
        if (!std::ranges::all_of(all, says_nothing)) added.insert(added.end(), all.begin(), all.end());
    }
    for (const auto& [flow, old] : old_formats) {
        if (!formats.contains(flow) && old.flow().payload_bytes != FlowSpec{}.payload_bytes &&
            revisions_of(before.instruments, flow).empty())
            added.push_back(revision_of(old, {}));
    }
    next.instruments.revisions = before.instruments.revisions;
    next.instruments.add_revisions(added);
    return mistakes;
}

PastFormats::PastFormats(const PayloadFormat& present, const Instruments& instruments)
    : flow_(present.flow()), range_(present.range()) {
    std::ranges::copy(revisions_of(instruments, flow_.id), std::back_inserter(revisions_));
    if (revisions_.empty()) revisions_.push_back(revision_of(present, {}));
}

PayloadFormat PastFormats::at(UtcTime time, std::size_t payload_bytes) const {
    const FormatRevision* found = nullptr;
    for (const FormatRevision& revision : revisions_) {
        const Duration leeway = found == nullptr ? clock_error : 0us;
        if (revision.payload_bytes == payload_bytes && revision.since - leeway <= time) found = &revision;
    }
    FlowSpec flow = flow_;
    flow.payload_bytes = static_cast<std::uint8_t>(payload_bytes);
    // Releases that kept no revisions knew only floats.
    if (found == nullptr) return {flow, {flow.id}};
    return {flow, {flow.id, found->variables}, found == &revisions_.back() ? range_ : ValueRange{}};
}

}  // namespace punctual
