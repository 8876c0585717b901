#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "punctual/migration/numbering_json.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/numbering.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

template <>
struct nlohmann::adl_serializer<punctual::Duration> {
    static void to_json(json& out, punctual::Duration duration) { out = duration.count(); }
    static void from_json(const json& in, punctual::Duration& duration) {
        duration = punctual::Duration(in.get<punctual::Duration::rep>());
    }
};

template <>
struct nlohmann::adl_serializer<punctual::UtcTime> {
    static void to_json(json& out, punctual::UtcTime time) { out = time.time_since_epoch(); }
    static void from_json(const json& in, punctual::UtcTime& time) {
        time = punctual::UtcTime(in.get<punctual::Duration>());
    }
};

namespace punctual {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FlowSpec, id, device, direction, period, min_period, deadline, q, priority,
                                   payload_bytes, loop)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeviceEntry, name, address, role, hardware)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FlowEntry, name, loop, spec)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ValueRange, min, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FlowRange, flow, range)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Directory, version, devices, flows, ranges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Departure, address, count, name, replaced)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayChange, gateway, stage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayEndpoint, gateway, endpoint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Variable, name, type, units)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Instrument, flow, variables, description, watchdog, fail_safe)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FormatRevision, flow, since, payload_bytes, variables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Instruments, listed, revisions)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnlabelledPast, flow, last_revision, range)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LastRow, flow, name, loop)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChannelList, channels, changes, earlier)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HardwareCount, count, listed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FlowOwner, device, direction)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Numbering, directory, addresses, flows, loops, hardware, owners)

namespace {

constexpr int format_version = 5;

/// Changes every key and string.
nlohmann::json with_texts(const nlohmann::json& json,
                          std::string (*change)(const std::string&)) {  // NOLINT(misc-no-recursion)
    if (json.is_string()) return change(json);
    if (!json.is_structured()) return json;
    nlohmann::json changed(json.type());
    for (const auto& [key, value] : json.items())
        (json.is_object() ? changed[change(key)] : changed.emplace_back()) = with_texts(value, change);
    return changed;
}

// A gap or a repeat would make `renumber` give one number to two names.
bool counts_up_from(std::size_t first, const std::map<std::string, std::uint16_t>& given) {
    std::vector<bool> seen(given.size());
    for (const auto& [name, value] : given) {
        if (value - first >= seen.size() || seen[value - first]) return false;
        seen[value - first] = true;
    }
    return true;
}

}  // namespace

std::string to_text(const Numbering& numbering) {
    nlohmann::json json = numbering;
    json["format"] = format_version;
    if (const auto first = numbering.directory.past.named_from) json["named_from"] = *first;
    if (const auto& gone = numbering.directory.past.departures; !gone.empty()) json["departures"] = gone;
    if (const auto& [steps, change, endpoints] = numbering.directory.membership; steps > 0) {
        json["membership"] = {{"steps", steps}, {"endpoints", endpoints}};
        if (change) json["membership"]["change"] = *change;
    }
    if (numbering.directory.instruments != Instruments{}) json["instruments"] = numbering.directory.instruments;
    if (const ChannelList& band = numbering.directory.band; band.changes > 0) json["band"] = band;
    if (!numbering.directory.unlabelled.empty()) json["unlabelled"] = numbering.directory.unlabelled;
    if (!numbering.directory.last_rows.empty()) json["last_rows"] = numbering.directory.last_rows;
    try {
        return json.dump();
    } catch (const nlohmann::json::type_error&) {
        // Releases up to 0.3.0 let a program propose a name that is not UTF-8, and a plant keeps every name for good.
        return nlohmann::json{
            {"in_hex", with_texts(json, [](const std::string& each) { return boost::algorithm::hex(each); })}}
            .dump();
    }
}

Numbering parse_numbering(std::string_view text, const std::string& source) {
    Numbering numbering;
    try {
        auto json = nlohmann::json::parse(text);
        if (json.contains("in_hex"))
            json = with_texts(json["in_hex"], [](const std::string& each) { return boost::algorithm::unhex(each); });
        upgrade_numbering(json);
        if (json.at("format") != format_version) {
            throw BadInput(fmt::format("{}: has format {}, but this version of Punctual reads format {}", source,
                                       json.at("format").dump(), format_version));
        }
        json.get_to(numbering);
        if (json.contains("named_from")) numbering.directory.past.named_from = json["named_from"].get<Address>();
        if (json.contains("departures")) json["departures"].get_to(numbering.directory.past.departures);
        if (const auto found = json.find("membership"); found != json.end()) {
            Membership& membership = numbering.directory.membership;
            found->at("steps").get_to(membership.steps);
            found->at("endpoints").get_to(membership.endpoints);
            if (found->contains("change")) membership.change = found->at("change").get<GatewayChange>();
        }
        if (json.contains("instruments")) json["instruments"].get_to(numbering.directory.instruments);
        if (json.contains("unlabelled")) json["unlabelled"].get_to(numbering.directory.unlabelled);
        if (json.contains("last_rows")) json["last_rows"].get_to(numbering.directory.last_rows);
        if (json.contains("band")) json["band"].get_to(numbering.directory.band);
    } catch (const nlohmann::json::exception& error) {
        throw BadInput(fmt::format("{}: the plant's numbering is damaged: {}", source, error.what()));
    } catch (const boost::algorithm::hex_decode_error&) {
        throw BadInput(source + ": the plant's numbering is damaged: a name is not in hex");
    }
    const auto has_address = [&](const auto& entry) { return numbering.addresses.contains(entry.first); };
    if (!std::ranges::all_of(numbering.hardware, has_address) || !counts_up_from(0, numbering.addresses) ||
        !counts_up_from(0, numbering.flows) || !counts_up_from(1, numbering.loops)) {
        throw BadInput(source + ": the plant's numbering is damaged: a number is missing or given twice");
    }
    write_past(numbering);
    return numbering;
}

int numbering_format() { return format_version; }

Numbering load_numbering(const std::filesystem::path& file) {
    if (!std::filesystem::exists(file)) return {};
    Mistakes mistakes;
    // The largest lists take several times as much here as in a user's file.
    const auto text = read_text(file, mistakes, 16 * limits::file_bytes);
    mistakes.throw_if_any();
    return parse_numbering(*text, file.string());
}

}  // namespace punctual
