#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "punctual/net/machine_clock.hpp"

namespace punctual::net {

/// All the Timers of one loop, behind one of Asio's. Moving a timer then costs no allocation, handler or system call.
///
/// One timer goes off in each turn. So what its handler sends is written before the next goes off, and sockets are read
/// between them, however many are due at once.
class TimerQueue final : public asio::execution_context::service {
public:
    class Entry : public std::enable_shared_from_this<Entry> {
    public:
        explicit Entry(std::function<void()> handler) : handler_(std::move(handler)) {}

    private:
        friend class TimerQueue;
        std::function<void()> handler_;
        std::optional<std::size_t> place_;  ///< In the heap.
    };

    static TimerQueue& of(asio::io_context& context) { return asio::use_service<TimerQueue>(context); }

    /// `MachineTime::max()` takes the entry out, which its owner must do before it lets go of it.
    void set(Entry& entry, MachineTime when);

    // For Asio.
    static inline asio::execution_context::id id;
    explicit TimerQueue(asio::io_context& context) : service(context), context_(context), alarm_(context) {}

private:
    struct Due {
        MachineTime when;
        std::uint64_t serial = 0;  ///< Of those due at once, the one that was set first goes off first.
        Entry* entry = nullptr;
        bool operator<(const Due& other) const { return std::tie(when, serial) < std::tie(other.when, other.serial); }
    };

    void shutdown() override { is_shut_down_ = true; }
    /// Moves `due` from the heap's `place` to where it belongs.
    void sift(std::size_t place, const Due& due);
    void review_soon();
    void review();
    [[nodiscard]] MachineTime first() const { return heap_.empty() ? MachineTime::max() : heap_.front().when; }

    asio::io_context& context_;
    asio::steady_timer alarm_;
    MachineTime alarm_at_ = MachineTime::max();
    std::vector<Due> heap_;
    std::uint64_t serial_ = 0;
    bool will_review_ = false;
    bool is_shut_down_ = false;
};

}  // namespace punctual::net
