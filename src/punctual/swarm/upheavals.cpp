#include "punctual/swarm/upheavals.hpp"

#include <algorithm>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/swarm/lost_pasts.hpp"
#include "punctual/swarm/lost_stores.hpp"

namespace punctual::swarm {
namespace {

using Kind = FolderFault::Kind;

class UpheavalDraw {
public:
    UpheavalDraw(Dice& dice, Trial& trial) : dice_(dice), trial_(trial), listed_(trial.gateways()) {}

    void draw() {
        std::vector<void (UpheavalDraw::*)()> all{&UpheavalDraw::plain_blackout, &UpheavalDraw::lose_one,
                                                  &UpheavalDraw::lose_some_in_a_blackout, &UpheavalDraw::lose_a_pair};
        if (std::ranges::count(trial_.mishaps, Mishap::Kind::replaced, &Mishap::kind) == 0)
            all.insert(all.end(), 2, &UpheavalDraw::relist);
        const auto kinds = dice_.some_of(all, dice_.one_of({0.15, 0.5}));
        const double chance_of_calm = dice_.one_of({0.0, 0.5, 1.0});
        // Half begin when the other faults are over, so that nothing else can excuse a warning.
        const Duration others_end = trial_.scenario.duration - closing_calm;
        at_ = dice_.chance(0.5) ? others_end + calm() : dice_.between(25s, others_end);
        for (std::size_t left = dice_.count(1, 5); left > 0; --left) {
            (this->*dice_.one_of(kinds))();
            at_ = dice_.chance(chance_of_calm) ? end_ + calm() : at_ + dice_.spread(100ms, 8s);
        }
        const Duration longer = std::chrono::ceil<std::chrono::seconds>(std::max(end_ - others_end, 0us));
        trial_.scenario.duration += longer;
        trial_.scenario.score_until += longer;
    }

private:
    Duration calm() { return repair_time + dice_.between(1s, 4s); }

    /// From `at_` on. An answer is most easily wrong just after a start, so history is asked for then.
    void stop(std::size_t gateway, Duration lasts, bool cleanly) {
        stop_gateway(trial_, gateway, at_, lasts, cleanly);
        end_ = std::max(end_, at_ + lasts);
        trial_.history_queries.push_back(at_ + lasts + dice_.spread(50ms, 5s));
    }

    /// The gateways come back together, or one by one. Returns how long all are off.
    Duration black_out(bool with_controllers) {
        const Duration lasts = dice_.spread(200ms, 5s);
        const bool cleanly = dice_.chance(0.3);
        const double chance_of_lateness = dice_.one_of({0.0, 0.5});
        for (const std::size_t gateway : listed_)
            stop(gateway, lasts + (dice_.chance(chance_of_lateness) ? dice_.spread(10ms, 10s) : 0s), cleanly);
        if (!with_controllers) return lasts;
        trial_.mishaps.push_back({Mishap::Kind::controller_off, at_, lasts});
        trial_.mishaps.push_back({Mishap::Kind::historian_off, at_, lasts});
        if (trial_.standby) trial_.mishaps.push_back({Mishap::Kind::standby_off, at_, lasts});
        return lasts;
    }

    Kind some_loss() { return dice_.one_of({Kind::restored, Kind::rolled_back, Kind::new_machine}); }

    /// For a gateway that is off for `lasts` from `at_` on.
    void lose(std::size_t gateway, Kind kind, Duration lasts) {
        if (kind != Kind::new_machine) {
            const Duration earliest = added_at_.contains(gateway) ? added_at_.at(gateway) : 5s;
            trial_.folder_faults.push_back({Kind::backed_up, dice_.between(std::min(earliest, at_), at_), gateway});
        }
        trial_.folder_faults.push_back({kind, at_ + lasts / 2, gateway});
    }

    void plain_blackout() { black_out(dice_.chance(0.6)); }

    void lose_one() {
        const std::size_t gateway = dice_.one_of(listed_);
        const Duration lasts = dice_.spread(100ms, 5s);
        stop(gateway, lasts, dice_.chance(0.5));
        lose(gateway, some_loss(), lasts);
    }

    void lose_some_in_a_blackout() {
        const Duration lasts = black_out(dice_.chance(0.6));
        const std::optional<Kind> alike = dice_.chance(0.5) ? std::optional(some_loss()) : std::nullopt;
        for (const std::size_t gateway : dice_.some_of(listed_, dice_.one_of({0.0, 0.0, 0.5, 1.0})))
            lose(gateway, alike ? *alike : some_loss(), lasts);
    }

    /// Most rows are on three disks. To put some on two alone, the other gateways are sent away for a while, and are
    /// still away at the new `at_`. Returns the two.
    DeviceIndexes leave_a_pair_alone() {
        DeviceIndexes pair = listed_;
        const Duration alone = dice_.between(3s, 8s);
        while (pair.size() > 2) {
            const std::size_t other = dice_.one_of(pair);
            std::erase(pair, other);
            stop(other, alone + dice_.spread(100ms, 8s), dice_.chance(0.5));
        }
        at_ += alone;
        return pair;
    }

    void lose_a_pair() {
        for (const std::size_t gateway : leave_a_pair_alone()) {
            const Duration lasts = dice_.spread(100ms, 5s);
            stop(gateway, lasts, dice_.chance(0.5));
            lose(gateway, some_loss(), lasts);
            if (dice_.chance(0.5)) at_ += dice_.spread(10ms, 3s);
        }
    }

    std::size_t add_spare(std::size_t beside) {
        sim::PlantBuilder builder{trial_.plant};
        const std::size_t spare = builder.add_device(Role::gateway, trial_.plant.positions[beside].value());
        trial_.plant = builder.plant;
        trial_.options.spare_gateways.push_back(spare);
        added_at_[spare] = at_ + 6s;
        return spare;
    }

    /// One in five takes out both gateways that have some rows. Those that come in start as soon as they are listed.
    void relist() {
        if (!trial_.relistings.empty()) at_ = std::max(at_, trial_.relistings.back().at + 200ms);
        const DeviceIndexes leavers = dice_.chance(0.2) ? leave_a_pair_alone() : DeviceIndexes{dice_.one_of(listed_)};
        const Duration lasts = black_out(true);
        if (!removed_.empty() && dice_.chance(0.6)) {
            listed_.push_back(removed_.back());
            removed_.pop_back();
        } else if (dice_.chance(0.1)) {
            listed_.push_back(add_spare(leavers.front()));
        } else {
            for (const std::size_t leaver : leavers) {
                std::erase(listed_, leaver);
                removed_.push_back(leaver);
                if (listed_.size() < 2 || dice_.chance(0.5)) listed_.push_back(add_spare(leaver));
            }
        }
        trial_.relistings.push_back({at_ + lasts - 1ms, listed_});
        at_ += lasts;
    }

    Dice& dice_;
    Trial& trial_;
    DeviceIndexes listed_;
    DeviceIndexes removed_;
    std::map<std::size_t, Duration> added_at_;  ///< By then a spare gateway is in the lists.
    Duration at_{};
    Duration end_{};  ///< Of all upheavals so far.
};

}  // namespace

void draw_upheavals(Dice& dice, Trial& trial) { UpheavalDraw(dice, trial).draw(); }

}  // namespace punctual::swarm
