#include "punctual/air/survey.hpp"

#include <algorithm>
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
