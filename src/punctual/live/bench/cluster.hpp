#pragma once

#include <deque>
#include <map>

#include "punctual/live/process/child_process.hpp"
#include "punctual/live/process/orders.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::live {

/// One process of a running plant, through all its restarts.
struct Part {
    enum class Kind : std::uint8_t { air, controller, gateway, devices };
    Kind kind = Kind::devices;
    std::string name;
    std::vector<std::string> command;
    std::vector<std::size_t> nodes;  ///< Places in `Directory::devices`.
    std::vector<std::vector<Cue>> cues;
};

/// The processes of a running plant, and the links to them. There can be only one in a process, as it reaps every
/// child.
class Cluster {
public:
    struct Handlers {
        std::function<void(const News&)> on_news;
        /// By `freeze`, or by anyone else's signal.
        std::function<void(std::size_t part, bool frozen)> on_frozen;
        /// Not after `power_off` or `finish`.
        std::function<void(std::size_t part, const ChildChange& end)> on_death;
    };

    Cluster(net::Loop& loop, std::vector<Part> parts, Handlers handlers);
    ~Cluster();

    [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }
    /// A change holds from its next process on.
    Part& part(std::size_t index) { return parts_.at(index); }
    /// Returns its index. It has no process yet.
    std::size_t add(Part part);
    /// Kills its process, and gives it no other.
    void retire(std::size_t part);
    /// Makes sure that the part has a process. A new one waits for `power_on`.
    void load(std::size_t part);
    [[nodiscard]] bool all_loaded() const { return loading_ == 0; }
    [[nodiscard]] bool powered(std::size_t part) const { return members_[part].powered; }
    void power_on(std::size_t part, Start start);
    /// SIGKILL. Returns when they are gone.
    void power_off(const std::vector<std::size_t>& parts);
    /// SIGSTOP or SIGCONT.
    void freeze(std::size_t part, bool frozen);
    void order(std::size_t part, const Order& order);
    /// Lets the parts of this kind report and end, running the loop meanwhile. Kills those that don't.
    void finish(Part::Kind kind);

    [[nodiscard]] std::size_t own_memory_bytes(std::size_t part) const;
    /// Of its last process, once that has finished.
    [[nodiscard]] Duration processor_time(std::size_t part) const { return members_[part].processor_time; }

private:
    struct Member {
        std::unique_ptr<ChildProcess> process;
        std::unique_ptr<net::Link> link;
        std::optional<Start> start;  ///< A gateway's, which asks again when it restarts in place.
        bool loading = false;
        bool powered = false;
        bool frozen = false;
        bool finishing = false;
        Duration processor_time{};
    };

    void on_news(std::size_t part, ByteView bytes);
    void reap();
    void clear(Member& member);

    net::Loop& loop_;
    std::vector<Part> parts_;
    Handlers handlers_;
    std::deque<Member> members_;
    std::map<pid_t, std::size_t> part_of_;
    std::size_t loading_ = 0;
};

}  // namespace punctual::live
