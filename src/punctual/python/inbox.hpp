#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <variant>

#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::python {

/// A flow as one version of the plant's lists has it. It never changes, so any thread may read it.
struct ListedFlow {
    std::string name;
    std::string loop;
    std::string device;
    PayloadFormat format;
};

struct FlowReading {
    std::shared_ptr<const ListedFlow> flow;
    Reading reading;
    FlowState state = FlowState::pending;
};

struct NamedStatus {
    std::string flow;
    FlowStatus status;
};

struct NamedGateway {
    std::string name;
    GatewayStatus status;
};

struct FlowCharge {
    std::shared_ptr<const ListedFlow> flow;
    ChargeChange change;
};

struct FlowFailSafe {
    std::shared_ptr<const ListedFlow> flow;
    FailSafe action;
};

struct PlantChange {
    std::uint64_t version = 0;
    std::string area;
};

using Event = std::variant<FlowReading, NamedStatus, NamedGateway, FlowCharge, FlowFailSafe, PlantChange>;

/// The inboxes of a complex's areas share one, so that the program can wait for all of them.
struct Doorbell {
    std::mutex mutex;  ///< Guards those inboxes.
    std::condition_variable filled;
};

/// What the client's thread has for the program's. A reading leaves it within its deadline, or never.
class Inbox {
public:
    explicit Inbox(Doorbell& bell) : mutex_(bell.mutex), filled_(bell.filled) {}

    void put(Event event);
    /// Wakes those who wait. Once for all that came together is far cheaper than once for each.
    void announce() { filled_.notify_all(); }
    /// Takes out the readings that have expired since the last call. That is all that bounds their number.
    std::vector<Reading> take_expired();
    /// How many readings wait, for each flow that has one from before this instant.
    std::map<FlowId, int> backlogs(Instant before);
    /// Counts readings that passed while the connection was paused with the program.
    void count_late(std::uint64_t readings);
    /// Drops the readings of flows that have been closed, but for the promised ones, which are still owed.
    void forget(const std::set<FlowId>& flows);

    /// Never waits. Changes come before readings, and are left where they are unless `with_changes`.
    std::optional<Event> take(bool with_changes);
    /// Until one of these inboxes, which share a doorbell, has something.
    static void wait(std::span<Inbox* const> inboxes, bool with_changes, Duration patience);

    struct Losses {
        std::uint64_t late_readings = 0;
        std::uint64_t lost_changes = 0;
    };
    Losses losses();

private:
    void expire(const Reading& reading);

    std::mutex& mutex_;
    std::condition_variable& filled_;
    std::deque<FlowReading> readings_;
    std::deque<Event> changes_;
    std::map<FlowId, FlowState> states_;  ///< The last of each flow, but for its closing.
    std::vector<Reading> expired_;
    Losses losses_;
};

}  // namespace punctual::python
