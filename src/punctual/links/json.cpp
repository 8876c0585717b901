#include "punctual/links/json.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

#include "punctual/links/text.hpp"

namespace punctual::links {
namespace {

using Json = nlohmann::ordered_json;

Json or_null(std::optional<int> value) { return value ? Json(*value) : Json(); }
Json or_null(std::string_view text) { return text.empty() ? Json() : Json(text); }
Json share(std::optional<double> value) { return value ? Json(std::round(1000 * *value) / 1000) : Json(); }
Json seconds(std::optional<Duration> age) { return age ? Json(std::ceil(10 * to_seconds(*age)) / 10) : Json(); }

Json to_json(const Link& link, const Names& names) {
    return {{"neighbour", names.of(link.neighbour)},
            {"use", or_null(name(link.use))},
            {"state", name(link.state)},
            {"weakness", or_null(name(link.weakness))},
            {"verdict", verdict(link)},
            {"lost_for_s", seconds(link.lost_for)},
            {"age_s", seconds(link.age)},
            {"signal_dbm", or_null(link.signal_dbm)},
            {"beacons", share(link.beacons)},
            {"loss", share(link.loss)}};
}

}  // namespace

Json to_json(const Device& device, const Names& names, Detail detail) {
    Json way = Json::array();
    for (const Address node : device.way) way.push_back(names.of(node));
    const Link* parent = device.parent_link();
    Json json{{"device", names.of(device.address)},
              {"notes", notes(device, names)},
              {"trouble", or_null(device.trouble)},
              {"plan", name(device.plan)},
              {"way", std::move(way)},
              {"only_way", or_null(names.of(device.only_way))},
              {"only_gateway", or_null(names.of(device.only_gateway))},
              {"joins", device.joins},
              {"join_age_s", seconds(device.join_age)},
              {"report_age_s", seconds(device.report_age)},
              {"neighbours", device.links.size()},
              {"usable", device.usable()},
              {"parent", parent != nullptr ? to_json(*parent, names) : Json()}};
    if (detail == Detail::parent_link) return json;
    json["noise_age_s"] = seconds(device.noise_age);
    json["noise"] = Json::array();
    for (const auto& [channel, dbm] : device.noise_dbm) json["noise"].push_back({{"channel", channel}, {"dbm", dbm}});
    json["links"] = Json::array();
    for (const Link& link : device.links) {
        Json& channels = json["links"].emplace_back(to_json(link, names))["channels"] = Json::array();
        for (const ChannelFigures& each : link.channels) {
            channels.push_back({{"channel", each.channel},
                                {"signal_dbm", or_null(each.signal_dbm)},
                                {"far_signal_dbm", or_null(each.far_signal_dbm)},
                                {"loss", share(each.loss)}});
        }
    }
    return json;
}

}  // namespace punctual::links
