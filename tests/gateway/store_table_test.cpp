// The table of stores against a model that knows where every row is.
#include "punctual/gateway/store_table.hpp"

#include <gtest/gtest.h>

#include <set>

#include "punctual/core/random.hpp"

namespace punctual {
namespace {

using wire::GoneStore;
using wire::StoreRecord;

constexpr wire::TimeSpan all_time{UtcTime{}, UtcTime::max()};

StoreTable merged(StoreTable one, const StoreTable& other) {
    merge(one, other);
    return one;
}

StoreTable random_table(Random& random) {
    const auto id = [&] { return StoreId{random.below(5)}; };
    const auto time = [&] { return UtcTime{random.below(4) * 1s}; };
    StoreTable table{.founded = random.chance(0.5)};
    merge(table, StoreTable{.adopted_losses = {{time(), time()}}});
    for (int count = 0; count < 4; ++count) {
        StoreRecord store{id(), static_cast<Address>(random.below(3)), "GW", random.below(3)};
        const auto state = static_cast<GoneStore::State>(random.below(3));
        if (random.chance(0.7))
            store.gone = {{time(), time()},
                          state,
                          {id(), id()},
                          {id()},
                          {{id(), {time(), time()}, random.chance(0.5)}},
                          wire::StoreMark{.start = random.below(3)}};
        merge(table, store);
    }
    return table;
}

TEST(StoreTables, MergeToTheSameInAnyOrderAndAnyNumberOfTimes) {
    Random random(1);
    for (int round = 0; round < 2000; ++round) {
        const StoreTable a = random_table(random);
        const StoreTable b = random_table(random);
        const StoreTable c = random_table(random);
        ASSERT_EQ(merged(a, b), merged(b, a));
        ASSERT_EQ(merged(merged(a, b), c), merged(a, merged(b, c)));
        ASSERT_EQ(merged(merged(a, b), b), merged(a, b));
        ASSERT_TRUE(merged(a, b).well_formed());
    }
}

/// Gateways with a table each, which spreads only when two of them talk. Rows have no dates.
class Plant {
public:
    explicit Plant(std::uint32_t gateways) {
        StoreTable founding;
        for (std::uint32_t i = 0; i < gateways; ++i) {
            listed.push_back(static_cast<Address>(i));
            disks_.push_back({StoreId{++last_id_}});
            merge(founding, StoreRecord{disks_[i].id, listed[i]});
        }
        for (Disk& disk : disks_) disk.table = founding;
    }

    void store_row(std::size_t one, std::size_t other) {
        talk(one, other);
        for (const std::size_t gateway : {one, other}) disks_[gateway].rows.insert(rows_);
        ++rows_;
    }

    /// Some other gateway must know of each store that there has been, so this one learns the last of the lost disk.
    void lose_disk(std::size_t gateway, std::size_t witness) {
        talk(gateway, witness);
        Disk blank{StoreId{++last_id_}, {}, disks_[witness].table};
        merge(blank.table, disks_[gateway].id, {all_time});
        merge(blank.table, StoreRecord{blank.id, listed[gateway]});
        disks_[gateway] = blank;
    }

    /// The holder has all its rows copied, for each gone store that it knows of.
    void copy(std::size_t holder, std::size_t taker) {
        talk(holder, taker);
        Disk& disk = disks_[holder];
        disks_[taker].rows.insert(disk.rows.begin(), disk.rows.end());
        for (const StoreRecord& store : StoreTable(disk.table).stores) {
            if (is_open(store)) merge(disk.table, store.id, {.span = all_time, .copied = {disk.id}});
        }
        settle(disk.table, listed);
    }

    void talk(std::size_t one, std::size_t other) {
        disks_[one].table = disks_[other].table = merged(disks_[one].table, disks_[other].table);
    }

    void repair() {
        for (int pass = 0; pass < 2; ++pass) {
            for (std::size_t i = 0; i < disks_.size(); ++i) copy(i, (i + 1) % disks_.size());
        }
        for (std::size_t i = 1; i < disks_.size(); ++i) talk(i - 1, i);
        for (std::size_t i = 1; i < disks_.size(); ++i) talk(disks_.size() - 1, i - 1);
    }

    struct Answer {
        bool has_all_rows = false;
        bool warns = false;
    };

    [[nodiscard]] Answer ask_without(std::size_t absent) const {
        std::set<int> rows;
        bool warns = false;
        for (std::size_t i = 0; i < disks_.size(); ++i) {
            if (i == absent) continue;
            rows.insert(disks_[i].rows.begin(), disks_[i].rows.end());
            warns = warns || !losses(disks_[i].table).empty();
            for (const wire::SoleHolder& holder : sole_holders(disks_[i].table, listed, all_time))
                warns = warns || number(holder.gateway) == absent;
        }
        return {std::ssize(rows) == rows_, warns};
    }

    /// A blank store answers only once it has heard every peer, and they then know what it has replaced.
    void spread_from(std::size_t gateway) {
        for (int pass = 0; pass < 2; ++pass) {
            for (std::size_t i = 0; i < disks_.size(); ++i) talk(gateway, i);
        }
    }

    std::vector<Address> listed;

private:
    struct Disk {
        StoreId id{};
        std::set<int> rows;
        StoreTable table;
    };

    std::vector<Disk> disks_;
    std::uint64_t last_id_ = 0;
    int rows_ = 0;
};

TEST(StoreTables, WarnOfEveryAnswerThatLacksARow) {
    int lacking = 0;
    int whole = 0;
    for (std::uint64_t seed = 0; seed < 500; ++seed) {
        Random random(seed);
        const std::uint32_t gateways = 2 + random.below(4);
        Plant plant(gateways);
        for (int step = 0; step < 30; ++step) {
            const std::size_t one = random.below(gateways);
            const std::size_t other = (one + 1 + random.below(gateways - 1)) % gateways;
            const std::uint32_t choice = random.below(10);
            if (choice < 3) plant.store_row(one, other);
            if (choice >= 3 && choice < 9) plant.copy(one, other);
            if (choice == 9) {
                plant.lose_disk(one, other);
                plant.spread_from(one);
            }
            // The last is nobody.
            for (std::size_t absent = 0; absent <= gateways; ++absent) {
                const Plant::Answer answer = plant.ask_without(absent);
                ASSERT_TRUE(answer.has_all_rows || answer.warns) << "seed " << seed << ", step " << step;
                ++(answer.has_all_rows ? whole : lacking);
            }
        }
    }
    EXPECT_GT(lacking, 1000);
    EXPECT_GT(whole, 1000);
}

TEST(StoreTables, WarnOfNothingIfEachLostDiskIsRepairedBeforeTheNext) {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
        Random random(seed);
        const std::uint32_t gateways = 2 + random.below(4);
        Plant plant(gateways);
        for (int step = 0; step < 10; ++step) {
            const std::size_t one = random.below(gateways);
            const std::size_t other = (one + 1 + random.below(gateways - 1)) % gateways;
            plant.store_row(one, other);
            plant.lose_disk(one, other);
            plant.spread_from(one);
            plant.repair();
            for (std::size_t absent = 0; absent <= gateways; ++absent) {
                const Plant::Answer answer = plant.ask_without(absent);
                ASSERT_TRUE(answer.has_all_rows && !answer.warns) << "seed " << seed << ", step " << step;
            }
        }
    }
}

}  // namespace
}  // namespace punctual
