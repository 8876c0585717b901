#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "join/rig/rig.hpp"
#include "punctual/air/survey.hpp"

namespace punctual::mesh {
namespace {

constexpr int reports_each = 3;
constexpr int pieces_each = 2;

void print_spread(std::string_view what, std::vector<double> values) {
    if (values.empty()) return fmt::print("{}: none\n", what);
    std::ranges::sort(values);
    const auto at = [&](double share) { return values[static_cast<std::size_t>(share * (values.size() - 1))]; };
    fmt::print("{}: {} of them, p1 {:.2f}, median {:.2f}, p90 {:.2f}, p99 {:.2f}, most {:.2f}\n", what, values.size(),
               at(0.01), at(0.5), at(0.9), at(0.99), values.back());
}

class Bench {
public:
    Bench(Plant plant, std::uint64_t seed) : rig_(std::move(plant), seed), random_(seed) {
        for (std::size_t node = 0; node < rig_.size(); ++node)
            (rig_.is_gateway(node) ? gateways_ : devices_).push_back(node);
    }

    void run() {
        time_each(
            "had the time, s", devices_, [&](std::size_t node) { return rig_.epoch(node).has_value(); }, 4s);
        const Joining& first = rig_.nodes[gateways_.front()]->joining;
        rig_.run_until([&] { return first.surveyed_at() <= rig_.local(gateways_.front()); }, 600s);
        fmt::print("survey over at {:.2f} s, after {:.1f} s of a core\n", to_seconds(rig_.now()),
                   1.0 * std::clock() / CLOCKS_PER_SEC);
        tree_ = rig_.tree();
        judge_survey();
        watch_clocks("clock gap to the parent after the survey, us", 0s);
        send_reports(first.report_spread());
        send_plans();
        rig_.give_plans();
        watch_clocks("clock gap in the setup, us", 60s);
        idle(60s);
        restart_a_tenth();
        for (const std::size_t gateway : gateways_) rig_.power_off(gateway);
        for (const std::size_t gateway : gateways_) rig_.power_on(gateway);
        time_each(
            "had the restarted gateways' time, s", devices_,
            [&](std::size_t node) { return rig_.epoch(node) && rig_.epoch(node) == rig_.epoch(gateways_.front()); },
            40s);
    }

private:
    void time_each(std::string_view what, std::vector<std::size_t> nodes, const std::function<bool(std::size_t)>& done,
                   Duration limit) {
        const Duration start = rig_.now();
        std::vector<double> times;
        rig_.run_until(
            [&] {
                times.insert(times.end(), std::erase_if(nodes, done), to_seconds(rig_.now() - start));
                return nodes.empty();
            },
            limit);
        print_spread(fmt::format("{} ({} never)", what, nodes.size()), times);
    }

    void judge_survey() {
        std::map<std::pair<std::size_t, std::size_t>, HeardLink> measured;
        std::vector<double> deliveries;
        for (const std::size_t node : devices_) {
            const RadioSurvey survey = rig_.nodes[node]->joining.survey(rig_.local(node)).front();
            for (const HeardLink& link : survey.heard) {
                measured[{number(link.from), node}] = link;
                deliveries.push_back(link.delivery);
            }
        }
        std::vector<double> strong;
        std::vector<double> weak;
        survey_links(rig_.plant, -120, [&](const SurveyedLink& truth) {
            const auto link = measured.find({truth.from.device, truth.to.device});
            if (link == measured.end() || rig_.is_gateway(truth.from.device)) return;
            const float estimate = link->second.signal_dbm[truth.channel];
            (estimate > rig_.plant.radio.hardware.sensitivity_dbm + 7 ? strong : weak)
                .push_back(estimate - truth.rssi_dbm);
        });
        print_spread("error of a strong channel, dB", strong);
        print_spread("error of a weak channel, dB", weak);
        print_spread("delivery", deliveries);
    }

    void watch_clocks(std::string_view what, Duration duration) {
        std::vector<double> gaps;
        for (const Duration end = rig_.now() + duration;; rig_.run_for(250ms)) {
            for (const std::size_t node : devices_) {
                if (rig_.epoch(node) && rig_.epoch(tree_[node]))
                    gaps.push_back(1000 * to_ms(rig_.clock_gap(node, tree_[node])));
            }
            if (rig_.now() >= end) break;
        }
        print_spread(what, gaps);
    }

    Parcel filled(Parcel parcel) {
        while (parcel.sealed.size() < sealed_room(parcel.route.size())) parcel.sealed.push_back(random_.below(256));
        return parcel;
    }

    void await_arrivals(std::string_view what, std::size_t sent, Duration start, const AirCounters& before) {
        rig_.run_until(
            [&] {
                return std::ranges::all_of(rig_.nodes, [](const auto& node) { return node->joining.backlog() == 0; });
            },
            30s);
        std::set<Bytes<most_parcel_bytes>> distinct;
        std::vector<double> times;
        for (const Rig::Arrival& arrival : rig_.arrivals) {
            if (distinct.insert(arrival.parcel.sealed).second) times.push_back(to_seconds(arrival.time - start));
        }
        print_spread(fmt::format("{} of {}, with {} copies, s", what, sent, rig_.arrivals.size() - times.size()),
                     times);
        rig_.arrivals.clear();
        const AirCounters air = rig_.air.counters() - before;
        fmt::print("  their tries: {} found the channel busy", air.busy_assessments);
        for (std::size_t fate = 0; fate < air.to_devices.size(); ++fate) {
            if (const std::uint64_t count = air.to_devices.at(fate) + air.to_gateways.at(fate))
                fmt::print(", {} {}", count, name(static_cast<TryFate>(fate)));
        }
        fmt::print("\n");
    }

    void send_reports(Duration spread) {
        const Duration start = rig_.now();
        const AirCounters before = rig_.air.counters();
        std::multimap<Duration, std::size_t> releases;
        for (const std::size_t device : devices_) {
            for (int part = 0; part < reports_each; ++part)
                releases.emplace(start + scaled(spread, (part + random_.uniform()) / reports_each), device);
        }
        for (const auto& [at, device] : releases) {
            rig_.run_for(at - rig_.now());
            rig_.send(device, filled({.device = static_cast<Address>(device)}));
        }
        await_arrivals("reports arrived", releases.size(), start, before);
    }

    /// Each gateway keeps a few parcels waiting.
    void send_plans() {
        const Duration start = rig_.now();
        std::map<std::size_t, std::multimap<std::uint64_t, Parcel>> waiting;
        std::size_t left = 0;
        const AirCounters before = rig_.air.counters();
        for (const std::size_t device : devices_) {
            for (int piece = 0; piece < pieces_each && tree_[device] != device; ++piece, ++left) {
                std::size_t gateway = 0;
                const Parcel parcel = filled(Rig::parcel_down(device, tree_, gateway));
                waiting[gateway].emplace(random_.bits(), parcel);
            }
        }
        const std::size_t sent = left;
        rig_.run_until(
            [&] {
                for (auto& [gateway, parcels] : waiting) {
                    for (; !parcels.empty() && rig_.nodes[gateway]->joining.backlog() < 16; --left)
                        rig_.send(gateway, parcels.extract(parcels.begin()).mapped());
                }
                return left == 0;
            },
            60s);
        await_arrivals("pieces of plan arrived", sent, start, before);
    }

    void idle(Duration duration) {
        const std::uint64_t wakeups = rig_.device_wakeups;
        const AirCounters before = rig_.air.counters();
        watch_clocks("clock gap when steady, us", duration);
        const double device_seconds = to_seconds(duration) * devices_.size();
        fmt::print("an idle device: {:.2f} wake-ups a second, and sends for {:.3f}% of the time\n",
                   (rig_.device_wakeups - wakeups) / device_seconds,
                   100 * to_seconds((rig_.air.counters() - before).control_airtime) / device_seconds);
    }

    void restart_a_tenth() {
        std::vector<std::size_t> restarted;
        std::ranges::copy_if(devices_, std::back_inserter(restarted), [](std::size_t node) { return node % 10 == 0; });
        for (const std::size_t node : restarted) {
            rig_.power_off(node);
            rig_.power_on(node);
        }
        time_each(
            "a restarted device could ask, s", restarted,
            [&](std::size_t node) { return rig_.nodes[node]->joining.surveyed_at() <= rig_.local(node); }, 20s);
        watch_clocks("clock gap after the restarts, us", 5s);
        rig_.give_plans();
    }

    Rig rig_;
    Random random_;
    std::vector<std::size_t> gateways_;
    std::vector<std::size_t> devices_;
    std::vector<std::size_t> tree_;
};

}  // namespace
}  // namespace punctual::mesh

int main(int count, char** arguments) {
    if (count < 2) return fmt::print(stderr, "usage: join_bench PLANT [SEED [OVERRIDE...]]\n"), 2;
    const std::vector<std::string> overrides(arguments + std::min(count, 3), arguments + count);
    punctual::mesh::Bench(punctual::load_plant(arguments[1], overrides), count > 2 ? std::stoul(arguments[2]) : 1)
        .run();
}
