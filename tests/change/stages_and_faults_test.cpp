// Every stage of a change of gateways, with each kind of fault at the gateway that changes and at another.
#include "change/changing_gateways.hpp"

namespace punctual::change {
namespace {

constexpr std::size_t fourth = 15;
constexpr Duration fault_at = start + 12s;
constexpr Duration cure_at = fault_at + 20s;

struct Place {
    const char* name;
    DeviceIndexes from;
    DeviceIndexes to;
    std::size_t changing;
    Stage stage;
};

const std::array<Place, 6>& places() {
    static const std::array<Place, 6> all{{
        {"AFourthCatchesUp", {0, 1, 2}, {0, 1, 2, fourth}, fourth, Stage::catching_up},
        {"AFourthJoins", {0, 1, 2}, {0, 1, 2, fourth}, fourth, Stage::joining},
        {"OneOfFourLeaves", {0, 1, 2, fourth}, {1, 2, fourth}, 0, Stage::leaving},
        {"OneOfFourRetires", {0, 1, 2, fourth}, {1, 2, fourth}, 0, Stage::retiring},
        {"OneOfThreeLeaves", {0, 1, 2}, {1, 2}, 0, Stage::leaving},
        {"OneOfThreeRetires", {0, 1, 2}, {1, 2}, 0, Stage::retiring},
    }};
    return all;
}

enum class Fault : std::uint8_t { dies, dies_before_saving, disk_fails, is_cut_off, loses_its_disk, all_restart };
constexpr std::array fault_names{"Dies",     "DiesBeforeSaving", "HasItsDiskFail",
                                 "IsCutOff", "LosesItsDisk",     "RestartsWithAll"};

struct Case {
    std::size_t place = 0;
    bool hits_another = false;
    Fault fault = Fault::dies;
    bool undoes = false;  ///< What the operator then wants of the change.

    [[nodiscard]] bool is_for_good() const { return fault <= Fault::disk_fails; }
    [[nodiscard]] std::size_t victim() const { return hits_another ? 1 : places().at(place).changing; }
    /// A gateway that is dead for good loses its row.
    [[nodiscard]] DeviceIndexes wanted() const {
        DeviceIndexes rows = undoes ? places().at(place).from : places().at(place).to;
        if (is_for_good()) std::erase(rows, victim());
        return rows;
    }
    friend std::ostream& operator<<(std::ostream& out, const Case& each) {
        return out << places().at(each.place).name << (each.hits_another ? "AndAnother" : "And")
                   << fault_names.at(number(each.fault)) << (each.undoes ? "Undone" : "Finished");
    }
};

std::vector<Case> all_cases() {
    std::vector<Case> cases;
    for (std::size_t place = 0; place < places().size(); ++place) {
        const bool two_vote = places().at(place).stage == Stage::retiring && places().at(place).to.size() == 2;
        for (std::size_t draw = 0; draw < 4 * fault_names.size(); ++draw) {
            const Case each{place, draw % 2 == 1, static_cast<Fault>(draw / 4), draw % 4 >= 2};
            // One voter of two is no majority. The dead one needs a new machine, as in `loses_its_disk`.
            const bool needs_a_machine = each.is_for_good() && each.hits_another && two_vote;
            const bool repeats =
                !each.hits_another && (each.fault == Fault::all_restart || (each.is_for_good() && each.undoes));
            if (!needs_a_machine && !repeats && each.wanted().size() >= 2) cases.push_back(each);
        }
    }
    return cases;
}

class StagesAndFaults : public ChangingGateways, public testing::WithParamInterface<Case> {
protected:
    void plan_fault() {
        using Disk = event::PowerOff::Disk;
        const std::size_t victim = GetParam().victim();
        // Lists that `apply` sends at `fault_at` are still on the wire.
        const Duration at = fault_at + 1us;
        switch (GetParam().fault) {
            case Fault::disk_fails:
                return trial.mishaps.push_back({Mishap::Kind::full_disk, at, 1h, victim});
            case Fault::is_cut_off: {
                DeviceIndexes rest{0, 1, 2, fourth};
                std::erase(rest, victim);
                trial.mishaps.push_back({Mishap::Kind::standby_apart, at, cure_at - at, 0, {victim}});
                return happens(at, cure_at - at, event::Partition{{{rest, true}, {{victim}}}});
            }
            case Fault::loses_its_disk:
                return happens(at, cure_at - at, event::PowerOff{{victim}, Disk::empty});
            case Fault::all_restart:
                return happens(at, 1s, event::PowerOff{place.from.size() > place.to.size() ? place.from : place.to});
            default:
                return happens(at, 1h, event::PowerOff{{victim}});
        }
    }

    /// Leaves `apply` killed at the stage.
    void go_to_stage() {
        const Duration at = GetParam().fault == Fault::dies_before_saving ? fault_at : 0s;
        apply->may_take = [this, at](const GatewayStep& step) {
            return !is_at_stage(apply->lists(), place.stage) &&
                   (step.stage != place.stage || run().simulation().now() >= TrueTime{at});
        };
        apply->want(place.to);
        run_until(fault_at + 1s);
        run().simulation().network().reset_links(apply->port());
    }

    const Place& place = places().at(GetParam().place);
};

TEST_P(StagesAndFaults, TwoSoundGatewaysDeliverAndTheChangeEnds) {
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
    ASSERT_TRUE(is_at_stage(apply->lists(), place.stage)) << apply->log;
    apply->may_take = [](const GatewayStep& /*step*/) { return true; };
    apply->want(GetParam().wanted());
    end();
    for (const FlowId flow : flows) EXPECT_GE(arrived(flow, cure_at - 6s, cure_at - 1s), 0.9) << number(flow);
    expect_finished_with(GetParam().wanted());
}

INSTANTIATE_TEST_SUITE_P(All, StagesAndFaults, testing::ValuesIn(all_cases()), testing::PrintToStringParamName());

}  // namespace
}  // namespace punctual::change
