#include "punctual/values/revisions.hpp"

#include <fmt/format.h>

#include "punctual/core/fillings.hpp"
#include "punctual/core/names.hpp"

namespace punctual {
namespace {

FormatRevision revision_of(const PayloadFormat& format, UtcTime since) {
    return {format.flow().id, since, format.flow().payload_bytes, format.variables()};
}

/// The name of a value that is not in the place which it last had. Empty if there is none.
std::string first_moved(const std::vector<FormatRevision>& past, const std::vector<Variable>& variables) {
    std::map<std::string, std::size_t> places;
    for (const FormatRevision& old : past) {
        for (std::size_t i = 0; i < old.variables.size(); ++i) places[folded(old.variables[i].name)] = i;
    }
    for (std::size_t i = 0; i < variables.size(); ++i) {
        if (places.try_emplace(folded(variables[i].name), i).first->second != i) return variables[i].name;
    }
    return {};
}

std::string mistake_of(const PayloadFormat& format, const std::vector<FormatRevision>& past, const SameUnits& same) {
    const std::size_t bytes = bytes_of(format.variables());
    const std::size_t count = format.variables().size();
    const std::vector<double>& fail_safe = format.instrument().fail_safe;
    if (count == 0 || count > most_variables || bytes > format.flow().payload_bytes ||
        (!fail_safe.empty() && fail_safe.size() != count))
        return fmt::format("needs 1 to {} values that fit its payload, all or none with a fail-safe", most_variables);
    const std::string moved = first_moved(past, format.variables());
    // A value that has moved takes its units to another place, and is the better thing to be told of.
    if (std::string other = other_units(past, format.variables(), same); moved.empty() && !other.empty()) return other;
    const auto rival = [&](std::size_t size) {
        return std::ranges::find_if(past, [&](const FormatRevision& old) {
            return old.payload_bytes == size && !same_layout(old.variables, format.variables());
        });
    };
    const auto old = rival(format.flow().payload_bytes);
    if (old == past.end() && moved.empty()) return {};
    if (old == past.end()) {
        return fmt::format(
            "would have {:?} in another place, and so in other Modbus registers: add values only at the end, or give "
            "the flow another name",
            moved);
    }
    std::size_t unused = std::max<std::size_t>(bytes + 1, min_payload_bytes);
    while (rival(unused) != past.end()) ++unused;
    return fmt::format(
        "has run with the values {:?} in {} bytes, and only their size tells old messages from new ones: {}give the "
        "flow another name",
        to_text(old->variables), old->payload_bytes,
        unused <= max_payload_bytes && moved.empty() ? fmt::format("set its payload_bytes to {}, or ", unused) : "");
}

std::vector<UnlabelledPast> unlabelled_after(const std::map<FlowId, PayloadFormat>& formats, const Directory& before) {
    std::map<FlowId, UnlabelledPast> pasts;
    for (const UnlabelledPast& past : before.unlabelled) pasts[past.flow] = past;
    for (const auto& [flow, old] : formats_of(before)) {
        if (formats.contains(flow) && formats.at(flow).label() == old.label()) continue;
        const auto revisions = revisions_of(before.instruments, flow);
        pasts.try_emplace(flow,
                          UnlabelledPast{flow, revisions.empty() ? UtcTime{} : revisions.back().since, old.range()});
    }
    std::vector<UnlabelledPast> listed;
    listed.reserve(pasts.size());
    for (const auto& [flow, past] : pasts) listed.push_back(past);
    return listed;
}

}  // namespace

std::vector<std::string> revise_formats(Directory& next, const Directory& before, UtcTime now,
                                        const SameUnits& same_units) {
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
        const auto next_time = [&] { return all.empty() ? UtcTime{} : std::max(now, all.back().since + 1us); };
        if (const std::string mistake = mistake_of(format, all, same_units); !mistake.empty()) {
            mistakes.push_back(fmt::format("flow {:?} {}", flow.name, mistake));
        } else if (auto spelling = all.empty() ? std::nullopt : respelt(all.back().variables, format.variables())) {
            all.push_back({.flow = flow.spec.id, .since = next_time(), .variables = *std::move(spelling)});
        }
        all.push_back(revision_of(format, next_time()));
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
    next.unlabelled = unlabelled_after(formats, before);
    return mistakes;
}

PastFormats::PastFormats(const Directory& directory, FlowId flow) : flow_(flow) {
    const std::vector<Variable> present = directory.instruments.of(flow).variables;
    meanings_[Meaning::bare_float] = Instrument{}.variables;
    for (const FormatRevision& revision : revisions_of(directory.instruments, flow)) {
        meanings_[meaning_of(revision.variables)] = revision.variables;
        unlabelled_.push_back(revision);
    }
    meanings_.try_emplace(meaning_of(present), present);
    const auto past = std::ranges::find(directory.unlabelled, flow, &UnlabelledPast::flow);
    const auto limited = std::ranges::find(directory.ranges, flow, &FlowRange::flow);
    if (past != directory.unlabelled.end()) {
        std::erase_if(unlabelled_, [&](const FormatRevision& each) { return each.since > past->last_revision; });
        unlabelled_range_ = past->range;
    } else if (limited != directory.ranges.end()) {
        unlabelled_range_ = limited->range;
    }
}

Values PastFormat::unpack(Payload payload) const {
    if (limits) payload.label.limits = limits;
    Values values = is_known ? format.unpack(payload) : Values{};
    if (!doubt.empty()) values.fault = doubt;
    return values;
}

PayloadFormat PastFormats::format_with(const std::vector<Variable>& variables, std::size_t bytes) const {
    return PayloadFormat({.id = flow_, .payload_bytes = static_cast<std::uint8_t>(bytes)}, {flow_, variables});
}

StoredValues PastFormats::unpack(const Payload& payload) const {
    const PastFormat past = format_of(payload);
    return {past.format, past.unpack(payload), past.doubt.empty()};
}

PastFormat PastFormats::format_of(const Payload& payload) const {
    if (payload.label.meaning == Meaning::unstated) return unlabelled_format(payload.size());
    const auto found = meanings_.find(payload.label.meaning);
    if (found == meanings_.end())
        return {.is_known = false, .doubt = "it was packed for values that the plant's lists do not know"};
    return {format_with(found->second, payload.size())};
}

PastFormat PastFormats::unlabelled_format(std::size_t bytes) const {
    std::vector<FormatRevision> possible = unlabelled_;
    std::erase_if(possible, [&](const FormatRevision& each) { return each.payload_bytes != bytes; });
    // Releases that kept no revisions knew only floats.
    std::vector<Variable> variables = possible.empty() ? Instrument{}.variables : possible.back().variables;
    std::optional<ValueRange> limits;
    if (unlabelled_.empty() || unlabelled_.back().variables == variables) limits = unlabelled_range_;
    // A blank contradicts no units.
    for (const FormatRevision& each : possible) {
        if (fills_in(each.variables, variables)) variables = each.variables;
    }
    const auto agrees = [&](const FormatRevision& each) { return fills_in(variables, each.variables); };
    if (std::ranges::all_of(possible, agrees)) return {.format = format_with(variables, bytes), .limits = limits};

    std::vector<std::string> rows;
    for (const FormatRevision& each : possible) {
        rows.push_back(to_text(each.variables));
        for (std::size_t i = 0; i < std::min(variables.size(), each.variables.size()); ++i) {
            if (each.variables[i].units != variables[i].units) variables[i].units.clear();
        }
    }
    return {
        .format = format_with(variables, bytes),
        .limits = limits,
        .doubt = fmt::format("an earlier release stored it without saying whether it is {}", fmt::join(rows, " or "))};
}

}  // namespace punctual
