#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>

#include "punctual/cli/command.hpp"
#include "punctual/cli/progress_bar.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/sim/cores.hpp"
#include "punctual/sim/progress.hpp"
#include "punctual/swarm/checked_run.hpp"

namespace punctual::cli {
namespace {

class SwarmCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.hide();
        arguments.add("--from", from_, "The first seed").called("N");
        arguments.add("--count", count_, "How many seeds to run").between(1, 1e9).called("N");
        arguments.add("--jobs", jobs_, "How many to run at once").between(1, 1024).called("N");
        arguments.add("--seed", seed_, "Replay this one seed, and show its plant, faults and report").called("N");
        arguments.add("--luck", luck_, "Keep each seed's plant and faults, and draw the chance in its run anew")
            .between(0, 1e6)
            .called("N");
        arguments.add("--record", record_, "With --seed, write its record to this folder").called("DIR");
        arguments.add("--linger", linger_s_, "Go on for this much longer, to see whether late flows ever return")
            .between(0, 86400)
            .called("SECONDS");
        declare_json(arguments, json_);
    }

    ExitStatus run() override {
        if (record_ && !seed_) throw BadInput("--record needs --seed: a folder holds the record of one run");
        if (seed_) {
            from_ = *seed_;
            count_ = 1;
        }
        std::vector<std::future<void>> workers(std::min(jobs_, count_));
        for (auto& worker : workers) worker = std::async(std::launch::async, [this] { work(); });
        for (auto& worker : workers) worker.get();

        if (json_) {
            fmt::print("{}\n", nlohmann::json{{"seeds", count_}, {"failed", failed_}, {"checked", tally_}}.dump());
        } else {
            for (const auto& [what, count] : tally_) fmt::print("{:>26} {}\n", what, count);
            fmt::print("{} of {} seeds kept every promise\n", count_ - failed_.size(), count_);
        }
        return failed_.empty() ? ExitStatus::ok : ExitStatus::broken;
    }

private:
    void work() {
        for (std::uint64_t turn = next_++; turn < count_; turn = next_++) {
            const std::uint64_t seed = from_ + turn;
            swarm::Trial trial = swarm::draw_trial(seed);
            trial.scenario.seed += luck_ << 40;  // Above the bits in which seeds and calm runs differ.
            trial.options.record = record_;
            trial.linger = std::chrono::seconds(linger_s_);
            trial.scenario.duration += trial.linger;
            if (seed_ && !json_) fmt::print("{}\n", swarm::describe(trial));
            note(seed, swarm::CheckedRun(std::move(trial)).finish());
        }
    }

    void note(std::uint64_t seed, const swarm::Outcome& outcome) {
        const std::scoped_lock lock(mutex_);
        for (const auto& [what, count] : outcome.tally) tally_[what] += count;
        for (const auto& [kind, found] : outcome.failures.kinds) failed_[std::to_string(seed)][kind] = found.first;
        show_progress("Seeds", static_cast<double>(++done_) / static_cast<double>(count_));
        if (json_) return;
        if (seed_) fmt::print("{}\n", outcome.report.text);
        if (outcome.failures.kinds.empty()) return;
        const std::string linger = linger_s_ > 0 ? fmt::format(" --linger {}", linger_s_) : "";
        const std::string luck = luck_ > 0 ? fmt::format(" --luck {}", luck_) : "";
        sim::wipe_progress_line();
        fmt::print("FAILED, replay with: punctual swarm --seed {}{}{}\n{}", seed, luck, linger,
                   outcome.failures.text());
        std::fflush(stdout);
    }

    std::uint64_t from_ = 1;
    std::uint64_t count_ = 100;
    std::uint64_t done_ = 0;
    std::uint64_t jobs_ = sim::usable_cores();
    std::optional<std::uint64_t> seed_;
    std::uint64_t luck_ = 0;
    std::optional<std::filesystem::path> record_;
    std::uint64_t linger_s_ = 0;
    bool json_ = false;

    std::atomic<std::uint64_t> next_ = 0;
    std::mutex mutex_;
    std::map<std::string, std::uint64_t> tally_;
    std::map<std::string, std::map<std::string, std::string>> failed_;  ///< By seed and kind.
};

const Registration<SwarmCommand> swarm_command{"swarm", "Check every promise on random plants under random faults"};

}  // namespace
}  // namespace punctual::cli
