#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

namespace punctual::sim {

/// Work that is done in copies of this process. So many futures of one simulation share the cost of its past, and the
/// simulation itself stays where it is. No copy outlives this object.
///
/// No other thread may be running at a start, and the simulation must write no record. If a branch throws or dies, the
/// call that finds it ended throws: BadInput as it was, and otherwise std::runtime_error.
class Branches {
public:
    /// Takes one line of news, without its line end. It never waits, so news that nobody listens to may be lost.
    using Tell = std::function<void(const std::string&)>;
    using Work = std::function<std::string(const Tell&)>;

    Branches();
    ~Branches();
    Branches(const Branches&) = delete;
    Branches& operator=(const Branches&) = delete;

    /// Gives the branch's number, which counts from 0. `listener` gets what the work tells, from within the calls
    /// below.
    std::size_t start(const Work& work, Tell listener = {});
    [[nodiscard]] std::size_t running() const;
    /// Takes in the news and results that have come. If `waits`, it first waits up to a second for any.
    void listen(bool waits);
    [[nodiscard]] bool has_ended(std::size_t number) const { return results_.contains(number); }
    /// Waits for what that branch's work returns.
    const std::string& result(std::size_t number);

private:
    class Branch;

    std::list<Branch> running_;
    std::map<std::size_t, std::string> results_;
};

/// Calls `branch` in a branch of its own for each number below `count`, and gives what they return. `jobs` run at a
/// time, and `on_done` is told how many have ended.
std::vector<std::string> run_branches(std::size_t count, std::size_t jobs,
                                      const std::function<std::string(std::size_t)>& branch,
                                      const std::function<void(std::size_t)>& on_done);

}  // namespace punctual::sim
