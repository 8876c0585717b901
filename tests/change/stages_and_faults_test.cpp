// Every stage of a change of gateways, with each kind of fault at each gateway.
#include "change/changing_gateways.hpp"

namespace punctual::change {
namespace {

constexpr std::size_t fourth = 15;  ///< Or the third, in a plant of two.
constexpr Duration fault_at = start + 12s;

struct Place {
    const char* name;
    DeviceIndexes from;
    DeviceIndexes to;
    std::size_t changing;
    std::optional<Stage> stage;  ///< None just after the last step.

    [[nodiscard]] const DeviceIndexes& all() const { return from.size() > to.size() ? from : to; }
    [[nodiscard]] bool is_reached_by(const Directory& lists) const {
        return stage ? is_at_stage(lists, *stage) : lists.membership.steps > 0 && !lists.membership.change;
    }
    /// Whether a majority needs this gateway, which is so if only two have a full vote and no leaver can be recalled.
    [[nodiscard]] bool needs(std::size_t gateway) const {
        const std::size_t voters = stage ? std::min(from.size(), to.size()) : to.size();
        return gateway != changing && voters == 2 && stage != Stage::leaving;
    }
};

const std::array<Place, 14>& places() {
    static const std::array<Place, 14> all{{
        {"AFourthCatchesUp", {0, 1, 2}, {0, 1, 2, fourth}, fourth, Stage::catching_up},
        {"AFourthJoins", {0, 1, 2}, {0, 1, 2, fourth}, fourth, Stage::joining},
        {"AFourthIsIn", {0, 1, 2}, {0, 1, 2, fourth}, fourth, std::nullopt},
        {"AThirdCatchesUp", {0, 1}, {0, 1, fourth}, fourth, Stage::catching_up},
        {"AThirdJoins", {0, 1}, {0, 1, fourth}, fourth, Stage::joining},
        {"AThirdIsIn", {0, 1}, {0, 1, fourth}, fourth, std::nullopt},
        {"OneOfFourLeaves", {0, 1, 2, fourth}, {1, 2, fourth}, 0, Stage::leaving},
        {"OneOfFourRetires", {0, 1, 2, fourth}, {1, 2, fourth}, 0, Stage::retiring},
        {"OneOfFourIsReleased", {0, 1, 2, fourth}, {1, 2, fourth}, 0, Stage::released},
        {"OneOfFourIsOut", {0, 1, 2, fourth}, {1, 2, fourth}, 0, std::nullopt},
        {"OneOfThreeLeaves", {0, 1, 2}, {1, 2}, 0, Stage::leaving},
        {"OneOfThreeRetires", {0, 1, 2}, {1, 2}, 0, Stage::retiring},
        {"OneOfThreeIsReleased", {0, 1, 2}, {1, 2}, 0, Stage::released},
        {"OneOfThreeIsOut", {0, 1, 2}, {1, 2}, 0, std::nullopt},
    }};
    return all;
}

enum class Fault : std::uint8_t { dies, dies_before_saving, disk_fails, is_cut_off, loses_its_disk, all_restart };
constexpr std::array fault_names{"Dies",     "DiesBeforeSaving", "HasItsDiskFail",
                                 "IsCutOff", "LosesItsDisk",     "RestartsWithAll"};

struct Case {
    std::size_t place = 0;
    std::size_t victim = 0;
    Fault fault = Fault::dies;
    bool undoes = false;         ///< What the operator then wants of the change.
    bool then_restarts = false;  ///< Every gateway that still runs, while the fault lasts.

    [[nodiscard]] bool is_for_good() const { return fault <= Fault::disk_fails; }
    /// A newcomer's disk counts only once it is a full member, and a leaver's until it is released.
    [[nodiscard]] bool leaves_two_members() const {
        const Place& at = places().at(place);
        return fault == Fault::all_restart || victim == at.changing ||
               (at.stage && at.stage != Stage::released ? at.from : at.to).size() > 2;
    }
    /// A gateway that is dead for good loses its row.
    [[nodiscard]] DeviceIndexes wanted() const {
        DeviceIndexes rows = undoes ? places().at(place).from : places().at(place).to;
        if (is_for_good()) std::erase(rows, victim);
        return rows;
    }
    friend std::ostream& operator<<(std::ostream& out, const Case& each) {
        return out << places().at(each.place).name << "AndGateway" << each.victim << fault_names.at(number(each.fault))
                   << (each.then_restarts ? "BeforeARestart" : "") << (each.undoes ? "Undone" : "Finished");
    }
};

/// The faults hit the gateway that changes and one other, or with PUNCTUAL_EVERY_GATEWAY set, each of them.
/// That also follows every fault with a restart, and not only some.
std::vector<Case> all_cases() {
    const bool every_gateway = std::getenv("PUNCTUAL_EVERY_GATEWAY") != nullptr;
    std::vector<Case> cases;
    for (std::size_t place = 0; place < places().size(); ++place) {
        const Place& at = places().at(place);
        for (const std::size_t victim : at.all()) {
            if (victim != at.changing && victim != 1 && !every_gateway) continue;
            for (std::size_t draw = 0; draw < 4 * fault_names.size(); ++draw) {
                const Case each{place, victim, static_cast<Fault>(draw / 4), draw % 2 == 1, draw % 4 >= 2};
                const bool restart_is_usual =
                    each.fault == Fault::dies || (!each.is_for_good() && victim == 1 && !each.undoes);
                if (each.then_restarts && (each.fault == Fault::all_restart || (!restart_is_usual && !every_gateway)))
                    continue;
                // One voter of two is no majority. The dead one needs a new machine, as in `loses_its_disk`.
                const bool needs_a_machine = each.is_for_good() && at.needs(victim);
                const bool repeats = each.fault == Fault::all_restart
                                         ? victim != 1
                                         : victim == at.changing && each.is_for_good() && each.undoes;
                if (!needs_a_machine && !repeats && each.wanted().size() >= 2) cases.push_back(each);
            }
        }
    }
    return cases;
}

class StagesAndFaults : public ChangingGateways, public testing::WithParamInterface<Case> {
protected:
    StagesAndFaults() : ChangingGateways(places().at(GetParam().place).from.size() > 2) {}

    void plan_fault() {
        using Disk = event::PowerOff::Disk;
        const std::size_t victim = GetParam().victim;
        // Lists that `apply` sends at `fault_at` are still on the wire.
        const Duration at = fault_at + 1us;
        if (GetParam().then_restarts) {
            DeviceIndexes running = place.all();
            if (GetParam().fault != Fault::disk_fails && GetParam().fault != Fault::is_cut_off)
                std::erase(running, victim);
            happens(at + 3s, 1s, event::PowerOff{running});
        }
        switch (GetParam().fault) {
            case Fault::disk_fails:
                return trial.mishaps.push_back({Mishap::Kind::full_disk, at, 1h, victim});
            case Fault::is_cut_off: {
                DeviceIndexes rest{0, 1, 2, fourth};
                std::erase(rest, victim);
                if (place.from.size() == 2) std::erase(rest, 2);
                trial.mishaps.push_back({Mishap::Kind::standby_apart, at, cure_at - at, 0, {victim}});
                return happens(at, cure_at - at, event::Partition{{{rest, true}, {{victim}}}});
            }
            case Fault::loses_its_disk:
                return happens(at, cure_at - at, event::PowerOff{{victim}, Disk::empty});
            case Fault::all_restart:
                return happens(at, 1s, event::PowerOff{place.all()});
            default:
                return happens(at, 1h, event::PowerOff{{victim}});
        }
    }

    /// Leaves `apply` killed at the stage.
    void go_to_stage() {
        const Duration at = GetParam().fault == Fault::dies_before_saving ? fault_at : 0s;
        apply->may_take = [this, at](const GatewayStep& step) {
            return !place.is_reached_by(apply->lists()) &&
                   (step.stage != place.stage || run().simulation().now() >= TrueTime{at});
        };
        apply->want(place.to);
        run_until(fault_at + 1s);
        run().simulation().network().reset_links(apply->port());
    }

    void play();

    const Place& place = places().at(GetParam().place);
    const Duration cure_at = fault_at + (GetParam().then_restarts ? 40s : 20s);
};

void StagesAndFaults::play() {
    if (place.from.size() == 4) {
        spare = gateway(1.5, 1.5);
    } else {
        add_spare(place.changing == fourth ? start + 1s : 1h);
    }
    ASSERT_EQ(spare, fourth);
    plan_fault();
    set_out(cure_at + 45s);
    go_to_stage();
    run_until(cure_at);
    ASSERT_TRUE(place.is_reached_by(apply->lists())) << apply->log;
    apply->may_take = [](const GatewayStep& /*step*/) { return true; };
    apply->want(GetParam().wanted());
    end();
    if (GetParam().leaves_two_members()) {
        for (const FlowId flow : flows) EXPECT_GE(arrived(flow, cure_at - 6s, cure_at - 1s), 0.9) << number(flow);
    }
}

TEST_P(StagesAndFaults, TwoSoundGatewaysDeliverAndTheChangeEnds) {
    ASSERT_NO_FATAL_FAILURE(play());
    expect_finished_with(GetParam().wanted());
}

INSTANTIATE_TEST_SUITE_P(All, StagesAndFaults, testing::ValuesIn(all_cases()), testing::PrintToStringParamName());

}  // namespace
}  // namespace punctual::change
