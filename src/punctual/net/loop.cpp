#include "punctual/net/loop.hpp"

#include <unistd.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/thread_pool.hpp>
#include <csignal>
#include <list>
#include <optional>

#include "punctual/net/timer_queue.hpp"

namespace punctual::net {
namespace {

/// Enough for a restarted gateway's handshakes with two peers and a controller, beside one with a reader.
constexpr std::size_t worker_threads = 4;

void await_signal(asio::signal_set& signals, std::function<void()> handler) {
    signals.async_wait([&signals, handler = std::move(handler)](std::error_code error, int /*signal*/) {
        if (error) return;
        await_signal(signals, handler);
        handler();
    });
}

bool is_ignored(int signal) {
    struct sigaction action {};
    return sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

struct Duty {
    std::function<bool()> done;
    MachineTime limit;
};

}  // namespace

struct Loop::Parts {
    asio::io_context context{1};
    asio::executor_work_guard<asio::io_context::executor_type> keep_running = asio::make_work_guard(context);
    std::list<asio::signal_set> signals;
    std::list<Duty> duties;
    std::optional<asio::thread_pool> workers;  ///< From their first use. They are joined before the context goes.
};

Loop::Loop() : parts_(std::make_unique<Parts>()) {}
Loop::~Loop() = default;

void Loop::run() {
    then_duties([this] { parts_->context.run(); });
    parts_->context.restart();
}

bool Loop::run_until(const std::function<bool()>& done, Duration patience) {
    const auto limit = std::chrono::steady_clock::now() + patience;
    then_duties([&] {
        while (!done() && parts_->context.run_one_until(limit) > 0) {
        }
    });
    return done();
}

void Loop::then_duties(const std::function<void()>& running) {
    std::exception_ptr thrown;
    try {
        running();
    } catch (...) {
        thrown = std::current_exception();
    }
    auto& duties = parts_->duties;
    // A duty that begins meanwhile does not prolong the wait: a ticker may begin one at every tick.
    MachineTime end = MachineTime::min();
    for (const Duty& duty : duties) end = std::max(end, duty.limit);
    bool told_to_stop = false;
    while (machine_now() < end) {
        while (!duties.empty() && (duties.front().done() || machine_now() >= duties.front().limit)) duties.pop_front();
        if (duties.empty()) break;
        told_to_stop = told_to_stop || stopped();
        parts_->context.restart();
        try {
            parts_->context.run_one_for(std::min(end, duties.front().limit) - machine_now());
        } catch (...) {
            if (!thrown) thrown = std::current_exception();
        }
    }
    duties.clear();
    if (told_to_stop) stop();
    if (thrown) std::rethrow_exception(thrown);
}

void Loop::see_through(const std::function<bool()>& done, Duration patience) {
    parts_->duties.push_back({done, machine_now() + patience});
    // A loop that ran inside a handler would get neither what that has posted, nor anything more from its link.
    if (!parts_->context.get_executor().running_in_this_thread()) then_duties([] {});
}

void Loop::poll() { parts_->context.poll(); }
void Loop::stop() { parts_->context.stop(); }
bool Loop::stopped() const { return parts_->context.stopped(); }
void Loop::post(std::function<void()> work) { asio::post(parts_->context, std::move(work)); }

void Loop::offload(std::function<void()> work, std::function<void()> then) {
    if (!parts_->workers) parts_->workers.emplace(worker_threads);
    asio::post(*parts_->workers,
               [&context = parts_->context, work = std::move(work), then = std::move(then)]() mutable {
                   sigset_t signals;
                   sigfillset(&signals);
                   pthread_sigmask(SIG_BLOCK, &signals, nullptr);
                   std::exchange(work, nullptr)();
                   asio::post(context, std::move(then));
               });
}

asio::io_context& Loop::context() { return parts_->context; }

void Loop::on_signals(std::initializer_list<int> signals, std::function<void()> handler) {
    asio::signal_set& set = parts_->signals.emplace_back(parts_->context);
    for (const int signal : signals) {
        if (signal != SIGHUP || !is_ignored(signal)) set.add(signal);
    }
    await_signal(set, std::move(handler));
}

void Loop::stop_on_signals() {
    on_signals({SIGINT, SIGTERM, SIGHUP}, [this] { stop(); });
}

pid_t Loop::fork() {
    if (parts_->workers) parts_->workers->join();
    parts_->workers.reset();
    parts_->context.notify_fork(asio::execution_context::fork_prepare);
    const pid_t child = ::fork();
    if (child == 0) parts_->context.notify_fork(asio::execution_context::fork_child);
    return child;
}

class Timer::State : public TimerQueue::Entry {
public:
    State(Loop& loop, std::function<void()> handler)
        : Entry(std::move(handler)), queue_(TimerQueue::of(loop.context())) {}

    void set(MachineTime when) { queue_.set(*this, when); }

private:
    TimerQueue& queue_;
};

Timer::Timer(Loop& loop, std::function<void()> handler) : state_(std::make_shared<State>(loop, std::move(handler))) {}
Timer::~Timer() { cancel(); }  // NOLINT(bugprone-exception-escape): cancelling a timer does not fail.
void Timer::set(MachineTime when) { state_->set(when); }

Ticker::Ticker(Loop& loop, Duration period, std::function<void()> handler)
    : timer_(loop, [this, period, handler = std::move(handler)] {
          timer_.set_after(period);
          handler();
      }) {
    timer_.set_after(period);
}

}  // namespace punctual::net
