#include "punctual/air/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <set>

#include "punctual/air/decibels.hpp"
#include "punctual/air/links.hpp"
#include "punctual/air/trace_file.hpp"
#include "punctual/plant/unreadable_file.hpp"

namespace punctual {
namespace {

bool has_two_way_link(const Plant& plant) {
    const Layout layout(plant);
    std::set<std::pair<std::size_t, std::size_t>> links;
    make_links(plant, layout, 0)->for_each_pair(silence_db, [&](RadioId from, RadioId to, float /*best_gain_db*/) {
        links.emplace(layout.device_of(from), layout.device_of(to));
    });
    return std::ranges::any_of(links, [&](const auto& link) {
        return link.first != link.second && links.contains({link.second, link.first});
    });
}

}  // namespace

void survey_links(const Plant& plant, double least_dbm, const std::function<void(const SurveyedLink&)>& visit) {
    const Layout layout(plant);
    const auto links = make_links(plant, layout, 0);
    const auto power_dbm = static_cast<float>(plant.radio.hardware.tx_power_dbm);
    const float least_gain_db = least_audible_gain_db(plant.radio);

    std::vector<std::vector<RadioId>> receivers(layout.radios());
    links->for_each_pair(least_gain_db, [&](RadioId from, RadioId to, float best_gain_db) {
        const bool may_reach = power_dbm + best_gain_db + links->headroom_db(to) >= least_dbm;
        if (may_reach && layout.device_of(from) != layout.device_of(to)) receivers[from].push_back(to);
    });

    for (std::size_t device = 0; device < layout.devices(); ++device) {
        for (RadioId from = layout.first_radio(device); from < layout.end_radio(device); ++from) {
            std::ranges::stable_sort(receivers[from], {}, [&](RadioId to) { return layout.device_of(to); });
            for (const RadioId to : receivers[from]) {
                for (const Channel channel : plant.radio.hardware.channels) {
                    const float dbm = power_dbm + links->mean_gain_db({from, to, channel}, least_gain_db);
                    if (dbm >= least_dbm) visit({layout.place_of(from), layout.place_of(to), channel, dbm});
                }
            }
        }
    }
}

std::vector<UsableLink> usable_links(const Site& site) {
    constexpr float least_delivery = 0.25;
    const Layout layout(site);
    const auto links = make_links(site, layout, 0);
    const RadioSettings& radio = site.radio();
    const auto least_gain_db = static_cast<float>(radio.noise_dbm + radio.lock_db - radio.hardware.tx_power_dbm);
    const float spread_db = std::max(1.0F, static_cast<float>(radio.fading_db)) * std::numbers::sqrt2_v<float>;
    std::vector<UsableLink> usable;
    links->for_each_pair(least_gain_db, [&](RadioId from, RadioId to, float /*best_gain_db*/) {
        const auto one = static_cast<std::uint32_t>(layout.device_of(from));
        const auto other = static_cast<std::uint32_t>(layout.device_of(to));
        if (one >= other) return;
        float sum = 0;
        for (const Channel channel : radio.hardware.channels) {
            const float weaker_db = std::min(links->mean_gain_db({from, to, channel}, silence_db),
                                             links->mean_gain_db({to, from, channel}, silence_db));
            sum += std::erfc((least_gain_db - weaker_db) / spread_db) / 2;
        }
        const float delivery = sum / static_cast<float>(radio.hardware.channels.size());
        if (delivery >= least_delivery) usable.push_back({one, other, delivery});
    });
    // Of a gateway's radios, the best counts.
    const auto ends = [](const UsableLink& link) { return std::pair(link.one, link.other); };
    std::ranges::sort(usable, {}, [&](const UsableLink& link) { return std::pair(ends(link), -link.delivery); });
    usable.erase(std::unique(usable.begin(), usable.end(), [&](auto& a, auto& b) { return ends(a) == ends(b); }),
                 usable.end());
    return usable;
}

void check_networks(const Site& site) {
    std::set<std::uint16_t> networks;
    for (const Site::Area& area : site.areas()) networks.insert(area.network);
    if (networks.size() == site.areas().size()) return;
    const Layout layout(site);
    const auto links = make_links(site, layout, 0);
    const RadioSettings& radio = site.radio();
    std::map<std::pair<std::size_t, std::size_t>, std::string> mistakes;
    links->for_each_pair(least_audible_gain_db(radio), [&](RadioId from, RadioId to, float best_gain_db) {
        const std::size_t sender = layout.device_of(from);
        const std::size_t receiver = layout.device_of(to);
        const Site::Area& one = site.area_of(sender);
        const Site::Area& other = site.area_of(receiver);
        if (&one == &other || one.network != other.network) return;
        const std::pair<std::size_t, std::size_t> areas = std::minmax(one.first_device, other.first_device);
        const double at_best_dbm = one.radio.hardware.tx_power_dbm + best_gain_db + links->headroom_db(to);
        const auto& channels = one.radio.hardware.channels;
        if (at_best_dbm < radio.noise_dbm + radio.lock_db || mistakes.contains(areas) ||
            std::ranges::find_first_of(channels, other.radio.hardware.channels) == channels.end())
            return;
        mistakes[areas] = fmt::format(
            "areas {0} and {1} both have radio.network = {2}, but {1}:{3} can hear {0}:{4}; give each a PAN id of its "
            "own in plant.toml",
            one.name, other.name, one.network, site.devices()[receiver].name, site.devices()[sender].name);
    });
    std::string text;
    for (const auto& [areas, mistake] : mistakes) text += (text.empty() ? "" : "\n") + mistake;
    if (!text.empty()) throw BadInput(text);
}

namespace {

void check_links(const Plant& plant) {
    if (plant.radio.links && !has_two_way_link(plant)) {
        throw BadInput(plant.radio.links->string() +
                       ": no link between the plant's devices works both ways. A row with one channel is a test of "
                       "one direction; if the rows are a working network's reports, leave their channel empty");
    }
}

void check_noise(const Plant& plant) {
    if (plant.radio.noise_trace) read_noise_trace(*plant.radio.noise_trace);
}

}  // namespace

void check_traces(const Plant& plant) {
    std::string mistakes;
    for (const auto check_trace : {check_links, check_noise}) {
        try {
            check_trace(plant);
        } catch (const UnreadableFile&) {
            throw;
        } catch (const BadInput& error) {
            mistakes += (mistakes.empty() ? "" : "\n") + std::string(error.what());
        }
    }
    if (!mistakes.empty()) throw BadInput(mistakes);
}

}  // namespace punctual
