#include "punctual/core/instrument.hpp"

#include <algorithm>

#include "punctual/core/crypto.hpp"
#include "punctual/core/fillings.hpp"
#include "punctual/core/names.hpp"

namespace punctual {

// Stored rows hold the result, so it must never change.
Meaning meaning_of(std::span<const Variable> variables) {
    const auto spelt = [](std::span<const Variable> all) {
        std::vector<std::uint8_t> bytes;
        for (const auto& [name, type, units] : all) {
            put_uint(bytes, number(type), 1);
            for (const std::string& text : {folded(name), units}) {
                put_uint(bytes, text.size(), 2);
                bytes.insert(bytes.end(), text.begin(), text.end());
            }
        }
        return bytes;
    };
    const std::vector<std::uint8_t> bytes = spelt(variables);
    if (bytes == spelt(Instrument{}.variables)) return Meaning::bare_float;
    return Meaning{std::max(CmacKey(Key{}).tag(bytes), Tag{number(Meaning::bare_float) + 1})};
}

std::span<const FormatRevision> revisions_of(const Instruments& instruments, FlowId flow) {
    return {std::ranges::lower_bound(instruments.revisions, flow, {}, &FormatRevision::flow),
            std::ranges::upper_bound(instruments.revisions, flow, {}, &FormatRevision::flow)};
}

Label label_to_send(const Label& packed, const Label& present, const Instruments& instruments, FlowId flow) {
    if (packed.meaning == present.meaning || packed.meaning == Meaning::unstated) return present;
    const auto was_packed_for = [&](const FormatRevision& old) { return meaning_of(old.variables) == packed.meaning; };
    if (std::ranges::none_of(revisions_of(instruments, flow), was_packed_for)) return present;
    const Fillings fillings(revisions_of(instruments, flow));
    if (fillings.original(packed.meaning) == fillings.original(present.meaning)) return present;
    return {.meaning = packed.meaning, .outdated = true};
}

Instrument Instruments::of(FlowId flow) const {
    const auto found = std::ranges::find(listed, flow, &Instrument::flow);
    return found != listed.end() ? *found : Instrument{flow};
}

void Instruments::add(Instrument instrument) {
    if (instrument != Instrument{instrument.flow}) listed.push_back(std::move(instrument));
}

void Instruments::add_revisions(const std::vector<FormatRevision>& more) {
    revisions.insert(revisions.end(), more.begin(), more.end());
    std::ranges::stable_sort(revisions, {}, [](const FormatRevision& one) { return std::pair(one.flow, one.since); });
    const auto same = [](const FormatRevision& one, const FormatRevision& other) {
        return one.flow == other.flow && one.payload_bytes == other.payload_bytes && one.variables == other.variables;
    };
    revisions.erase(std::unique(revisions.begin(), revisions.end(), same), revisions.end());
}

}  // namespace punctual
