// Gates on results that depend on a run's seed. seed_gates.py is the same for Python.
//
// Almost any change to the mesh draws every run anew, so a gate judges how often a result is wrong, and never one seed.
// A gate plays its further seeds by running the present test again, in a process of its own for each. The test's other
// assertions must hold on all of them. docs/developing.md says how to choose a gate's numbers.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <map>

#include <string>
#include <system_error>

#include "support/first_seed.hpp"
#include "support/known_issue.hpp"

namespace punctual {

/// Plays `seeds` seeds, and `more_per_wrong` further ones for each wrong result. Allows `most_wrong` in all.
struct Gate {
    std::size_t seeds = 1;
    std::size_t most_wrong = 0;
    std::size_t more_per_wrong = 0;
};

// Gates in place of one seed, by how many of 200 seeds or more unchanged code gets wrong. Each then fails it about once
// in 1,000 draws, and catches as much as one seed would once 1.5%, 4%, 9% or 16% of seeds are wrong.
inline constexpr Gate wrong_on_1_in_300{.seeds = 6, .most_wrong = 4, .more_per_wrong = 44};
inline constexpr Gate wrong_on_1_in_100{.seeds = 6, .most_wrong = 12, .more_per_wrong = 22};
inline constexpr Gate wrong_on_3_in_100{.seeds = 6, .most_wrong = 24, .more_per_wrong = 11};
inline constexpr Gate wrong_on_8_in_100{.seeds = 7, .most_wrong = 27, .more_per_wrong = 6};

struct SeedLimits {
    ::testing::Matcher<const double&> right;
    ::testing::Matcher<const double&> at_worst;  ///< The floor, which no seed may go beyond.
    /// Judges the mean of the right results, and so sees a loss that is too small to make a result wrong.
    ::testing::Matcher<const double&> mean = ::testing::_;
};

/// What one gate of the present test has seen, from the test's own seed on.
class SeedResults {
public:
    SeedResults(double own, ::testing::Matcher<const double&> right) : right_(std::move(right)) {
        // Each gate leaves one property in the test's result, so their count tells the test's gates apart.
        const std::string name = fmt::format("gate_{}", present_test().result()->test_property_count() + 1);
        ::testing::Test::RecordProperty(name, fmt::to_string(own));
        label_ = name + " saw ";
        fmt::print("{}{}\n", label_, own);
        add(own);
    }

    /// With PUNCTUAL_ONE_SEED set, a gate plays no further seed, and checks only its floor.
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no test sets a variable.
    static bool has_one_seed() { return std::getenv("PUNCTUAL_ONE_SEED") != nullptr; }

    /// Plays until the gate has its verdict.
    void play(const Gate& gate) {
        while (wrong.size() <= gate.most_wrong && played < gate.seeds + wrong.size() * gate.more_per_wrong) {
            if (!play_next()) return;
        }
    }

    /// Fails the test, and returns false, if the test fails on the next seed.
    bool play_next() {
        const Replay& replay = replay_with(first_seed() + played);
        const std::size_t at = replay.output.find(label_);
        if (!replay.passed || at == std::string::npos) {
            ADD_FAILURE() << "with PUNCTUAL_ONE_SEED=1 PUNCTUAL_SEED=" << first_seed() + played << ":\n"
                          << replay.output;
            return false;
        }
        add(std::stod(replay.output.substr(at + label_.size())));
        return true;
    }

    [[nodiscard]] double mean_of_the_right() const { return right_sum_ / static_cast<double>(played - wrong.size()); }

    std::size_t played = 0;
    std::map<std::uint64_t, double> wrong;  ///< By seed.

private:
    struct Replay {
        std::string output;
        bool passed = false;
    };

    static const ::testing::TestInfo& present_test() {
        return *::testing::UnitTest::GetInstance()->current_test_info();
    }

    /// A test's gates share these runs.
    static const Replay& replay_with(std::uint64_t seed) {
        static std::map<std::string, Replay> replays;
        const std::string shell_line = fmt::format(
            "env -u GTEST_TOTAL_SHARDS -u GTEST_SHARD_INDEX PUNCTUAL_ONE_SEED=1 PUNCTUAL_SEED={} /proc/{}/exe "
            "--gtest_filter={}.{} 2>&1",
            seed, getpid(), present_test().test_suite_name(), present_test().name());
        const auto [known, is_new] = replays.try_emplace(shell_line);
        Replay& replay = known->second;
        if (!is_new) return replay;
        std::FILE* output = popen(shell_line.c_str(), "r");  // NOLINT(cert-env33-c): a test's name has no special sign.
        if (output == nullptr) throw std::system_error(errno, std::generic_category(), shell_line);
        for (int next = 0; (next = std::fgetc(output)) != EOF;) replay.output += static_cast<char>(next);
        replay.passed = pclose(output) == 0;
        return replay;
    }

    void add(double result) {
        if (right_.Matches(result)) {
            right_sum_ += result;
        } else {
            wrong[first_seed() + played] = result;
        }
        ++played;
    }

    ::testing::Matcher<const double&> right_;
    std::string label_;
    double right_sum_ = 0;
};

/// Expects a result that is right on all seeds but those that the gate allows. `seen` is that of the test's own run.
inline void expect_on_most_seeds(double seen, const Gate& gate, const SeedLimits& limits,
                                 const char* file = __builtin_FILE(), int line = __builtin_LINE()) {
    const ::testing::ScopedTrace trace(file, line, "a gate on seeds");
    EXPECT_THAT(seen, ::testing::AnyOf(limits.right, limits.at_worst)) << "This is beyond the floor.";
    SeedResults results(seen, limits.right);
    if (SeedResults::has_one_seed()) return;
    results.play(gate);
    EXPECT_THAT(results.wrong, ::testing::SizeIs(::testing::Le(gate.most_wrong))) << "of " << results.played;
    EXPECT_THAT(results.mean_of_the_right(), limits.mean);
}

/// Expects a known issue on no more seeds than the gate allows. `seen` is the result of the test's own run.
///
/// If none of the gate's seeds shows it, up to `search_to` seeds are searched, so that luck does not pass for a fix.
inline void expect_on_some_seeds(double seen, const Gate& gate, const KnownIssue<double>& issue,
                                 std::size_t search_to = 30, const char* file = __builtin_FILE(),
                                 int line = __builtin_LINE()) {
    const ::testing::ScopedTrace trace(file, line, "a known issue on some seeds");
    EXPECT_THAT(seen, ::testing::AnyOf(issue.right, issue.at_worst)) << "This is worse than the known issue.";
    SeedResults results(seen, issue.right);
    if (SeedResults::has_one_seed()) return;
    results.play(gate);
    while (results.wrong.empty() && results.played < search_to) {
        if (!results.play_next()) return;
    }
    expect_known_issue(results.wrong.size(), {.right = 0U, .at_worst = ::testing::Le(gate.most_wrong)}, file, line);
}

}  // namespace punctual
