#include "complex_load/machine.hpp"

#include <stdexcept>

#include "punctual/wire/tagged.hpp"

namespace punctual::complex_load {
namespace {

constexpr Duration wire_delay = 200us;

}  // namespace

void Machine::connect(Machine& other) {
    const auto here = static_cast<LinkId>(links_.size());
    const auto there = static_cast<LinkId>(other.links_.size());
    links_.push_back({&other, there});
    other.links_.push_back({this, here});
    call_at(world_.now(), [this, here, &other](Instant now) { host().on_link_up(now, here, other.identity_); });
    other.call_at(world_.now(), [this, there, &other](Instant now) { other.host().on_link_up(now, there, identity_); });
}

void Machine::call_at(Instant time, std::function<void(Instant)> action) {
    world_.at(time, [this, time, action = std::move(action)]() mutable {
        inbox_.push_back({time, std::move(action)});
        timer_.set(TrueTime{busy_until_ - World::start});
    });
}

void Machine::send(LinkId link, ByteView message) {
    const Link to = links_.at(number(link));
    world_.second(world_.now()).wire_bytes += message.size();
    to.other->call_at(clock() + wire_delay, [to, bytes = Buffer(message.begin(), message.end())](Instant now) {
        to.other->receive(now, to.there, bytes);
    });
}

void Machine::close(LinkId /*link*/) { throw std::runtime_error(identity_.name + " has closed a link"); }

std::chrono::nanoseconds Machine::thread_time() {
    // The thread's own clock takes a system call, so it is read only after a gap in which another program may have run.
    static auto last = std::chrono::steady_clock::now().time_since_epoch();
    static std::chrono::nanoseconds away = last;
    const auto now = std::chrono::steady_clock::now().time_since_epoch();
    if (now - std::exchange(last, now) > 200us) {
        timespec used{};
        clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
        away = now - (std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec));
    }
    return now - away;
}

Instant Machine::clock() const { return world_.now() + std::chrono::round<Duration>(taken()); }

void Machine::receive(Instant now, LinkId link, const Buffer& message) {
    host().on_link_message(now, link, message);
    if (!links_[number(link)].other->identity_.gateway) return;
    Received& kind = received_[static_cast<int>(tagged::first_tag(ByteView(message).subspan(1)))];
    kind = {kind.messages + 1, kind.bytes + message.size(), kind.took + taken()};
}

void Machine::make_next_call() {
    const Instant now = world_.now();
    Call call{wakeup_, [this](Instant then) { on_wakeup(then); }};
    if (!inbox_.empty() && inbox_.front().arrived <= wakeup_) {
        call = std::move(inbox_.front());
        inbox_.pop_front();
    }
    call_began_ = thread_time();
    call.action(now);
    busy_until_ = std::max(clock(), now + 1us);
    Duration& longest = identity_.gateway ? world_.second(now).gateway_wait : world_.second(now).client_wait;
    longest = std::max(longest, busy_until_ - call.arrived);
    wakeup_ = std::max(next_wakeup(), now);
    timer_.set(TrueTime{(inbox_.empty() ? std::max(wakeup_, busy_until_) : busy_until_) - World::start});
}

}  // namespace punctual::complex_load
