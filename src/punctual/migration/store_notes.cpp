#include "punctual/migration/store_notes.hpp"

#include "punctual/gateway/stored_format.hpp"

namespace punctual {

ExpiryOfVersion1 expiry_of_version_1(const Notes& notes) {
    constexpr const char* horizon_note = "horizon";
    constexpr const char* ahead_note = "horizon-ahead";
    ExpiryOfVersion1 old{.age_clock = find_note<UtcTime>(notes, "age"),
                         .is_damaged = is_damaged_note(notes, horizon_note) || is_damaged_note(notes, ahead_note)};
    old.trimmed.for_good = find_note<UtcTime>(notes, horizon_note);
    old.trimmed.ahead = find_note<UtcTime>(notes, ahead_note);
    return old;
}

std::optional<CustodyOfVersion2> custody_of_version_2(const Notes& notes) {
    constexpr const char* custody_note = "custody";
    if (!notes.contains(custody_note)) return std::nullopt;
    return CustodyOfVersion2{find_note<wire::Custody>(notes, custody_note).value_or(wire::Custody{false}),
                             find_note<std::uint32_t>(notes, "merged").value_or(0)};
}

bool predates_enrolment(const Notes& notes, const std::string& name) {
    constexpr std::uint8_t version_with_enrolment = 4;
    const auto note = notes.find(name);
    return note != notes.end() && open_record(note->second) && note->second[0] < version_with_enrolment;
}

std::shared_ptr<const Directory> with_past_flows(std::shared_ptr<const Directory> directory, FlowNames names) {
    for (const FlowEntry& flow : directory->flows) names.erase(flow.spec.id);
    for (const RemovedFlow& flow : directory->past.flows) names.erase(flow.id);
    if (names.empty()) return directory;
    auto whole = std::make_shared<Directory>(*directory);
    for (auto& [id, name] : names) whole->past.flows.push_back({id, std::move(name)});
    return whole;
}

}  // namespace punctual
