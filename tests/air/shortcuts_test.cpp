// The air looks only at the signals that can matter. These compare that with looking at all of them.

#include "air/bench.hpp"
#include "punctual/air/decibels.hpp"
#include "punctual/air/medium.hpp"
#include "punctual/air/table_index.hpp"

namespace punctual {
namespace {

/// Random signals on a long site, and the same links for working out by brute force what they should do.
class Shortcuts : public testing::Test {
protected:
    static Plant long_site() {
        Random random(2);
        std::vector<Position> positions(400);
        for (Position& position : positions) position = {1500 * random.uniform(), 100 * random.uniform()};
        Plant plant = plant_at(positions);
        plant.directory.devices[0].role = Role::gateway;
        return plant;
    }

    Channel any_channel() { return static_cast<Channel>(random_.chance(0.1) ? 26 : 11 + random_.below(3)); }

    /// Moves on a little, and begins a signal from a radio that is not sending.
    const Signal& begin_one() {
        now_ += 1us * random_.below(40);
        std::erase_if(signals_, [&](const Signal& signal) { return signal.during.until < now_ - 10ms; });
        std::ranges::sort(signals_, {}, [](const Signal& signal) { return signal.during.until; });
        for (const Signal& signal : signals_) {
            if (signal.during.until > ended_ && signal.during.until <= now_) medium_.end(signal, signal.during.until);
        }
        ended_ = now_;
        RadioId sender = 0;
        do {
            sender = random_.below(layout_.radios());
        } while (std::ranges::any_of(
            signals_, [&](const Signal& old) { return old.sender == sender && old.during.until > now_; }));
        const auto power_dbm = static_cast<float>(random_.chance(0.5) ? 0 : -20 * random_.uniform());
        signals_.push_back({{now_, now_ + random_.between(1us, 4256us)}, sender, power_dbm, any_channel()});
        medium_.begin(signals_.back());
        return signals_.back();
    }

    float arriving_dbm(const Signal& signal, RadioId receiver, float rejection_db) {
        Probe probe{{signal.sender, receiver, signal.channel}, -118 + rejection_db - signal.power_dbm};
        links_->answer({&probe, 1}, now_);
        return receiver == signal.sender ? silence_db : signal.power_dbm + probe.gain_db - rejection_db;
    }

    Plant plant_ = long_site();
    Layout layout_{plant_};
    Medium medium_{plant_, layout_, {.seed = 1}};
    std::unique_ptr<Links> links_ = make_links(plant_, layout_, 1);
    Random random_{1};
    TrueTime now_{1s};
    TrueTime ended_;
    std::vector<Signal> signals_;
};

TEST_F(Shortcuts, EnergyIsThatOfEverySignalThatMayNotBeIgnored) {
    for (int step = 0; step < 20'000; ++step) {
        begin_one();
        const RadioId radio = random_.below(layout_.radios());
        const Channel channel = any_channel();
        const Span during{now_ - (random_.chance(0.5) ? 128us : random_.between(1us, 4256us)), now_};
        double milliwatts = from_db(-98);
        for (const Signal& signal : signals_) {
            const int apart = std::abs(signal.channel - channel);
            if (apart > 1 || !signal.during.overlaps(during)) continue;
            const double share = to_ms(signal.during.within(during).length()) / to_ms(during.length());
            milliwatts += share * from_db(arriving_dbm(signal, radio, apart == 0 ? 0 : 35));
        }
        ASSERT_NEAR(medium_.energy_dbm(radio, channel, during), 10 * std::log10(milliwatts), 0.001) << step;
    }
}

TEST_F(Shortcuts, EveryRadioThatASignalIsStrongEnoughForIsOfferedIt) {
    RadioSet everyone(layout_.radios());
    for (RadioId radio = 0; radio < layout_.radios(); ++radio) everyone.insert(radio);
    TableIndex tables(layout_.radios(), Timing(plant_.radio));
    for (int step = 0; step < 5000; ++step) {
        const Signal& signal = begin_one();
        std::vector<RadioId> expected;
        for (RadioId radio = 0; radio < layout_.radios(); ++radio) {
            if (arriving_dbm(signal, radio, 0) >= -97) expected.push_back(radio);
        }
        std::vector<RadioId> offered;
        const auto listeners = tables.listeners(medium_.surroundings().in_range(signal.sender), signal.channel,
                                                everyone, signal.during.from);
        for (const Hearer hearer : medium_.hearers(signal, listeners)) offered.push_back(hearer.radio);
        ASSERT_EQ(offered, expected) << step;
    }
}

}  // namespace
}  // namespace punctual
