#include "punctual/python/session.hpp"

#include <unistd.h>

namespace punctual::python {

Session::Session(client::Access access, ControllerRole role, Duration patience)
    : process_(getpid()), thread_([this, access = std::move(access), role, patience] {
          std::exception_ptr failure;
          try {
              serve(access, role, patience);
          } catch (...) {
              failure = std::current_exception();
          }
          const std::lock_guard lock(mutex_);
          if (failure) ended_ = failure;
          if (connection_ == nullptr) connected_.set_exception(ended_);
          // The calls that it never got to go with it, which wakes their callers.
          loop_.reset();
      }) {}

Session::~Session() { close(); }  // NOLINT(bugprone-exception-escape): joining another thread does not fail.

void Session::touch() {
    if (inherited()) throw Closed();
    const std::lock_guard lock(mutex_);
    if (ended_) std::rethrow_exception(ended_);
    last_touch_ = net::machine_now();
    touched_.notify_one();
}

void Session::close() {
    if (inherited()) return;
    if (const std::lock_guard lock(mutex_); !ended_) {
        ended_ = std::make_exception_ptr(Closed());
        loop_->stop();
        touched_.notify_one();
    }
    std::call_once(joined_, [this] { thread_.join(); });
}

bool Session::inherited() const { return getpid() != process_; }

std::future<void> Session::call(std::function<void(Connection&)> work) {
    touch();
    const auto task = std::make_shared<std::packaged_task<void(Connection&)>>(std::move(work));
    std::future<void> done = task->get_future();
    const std::lock_guard lock(mutex_);
    if (loop_) loop_->post([this, task] { (*task)(*connection_); });
    return done;
}

void Session::serve(const client::Access& access, ControllerRole role, Duration patience) {
    Connection connection(*loop_, access, role, inbox);
    connection.plant.connect(patience);
    connection_ = &connection;
    connected_.set_value();
    const net::Ticker review(*loop_, tick, [&] {
        connection.review_inbox(tick);
        pause_while_program_hangs();
    });
    loop_->run();
    connection.finish();
}

// This thread's heartbeats would keep the valves from a standby for as long as the program hangs. So it falls silent
// with the program, as a C++ controller's loop does, and the plant sees a controller that has stopped.
void Session::pause_while_program_hangs() {
    const std::optional<Duration> limit = connection_->commands_overdue_after();
    if (!limit) return;
    std::unique_lock lock(mutex_);
    const auto is_alive = [&] { return ended_ || net::machine_now() <= last_touch_ + *limit + tick; };
    if (is_alive()) return;
    const net::MachineTime paused = net::machine_now();
    touched_.wait(lock, is_alive);
    connection_->on_resumed(net::machine_now() - paused);
}

}  // namespace punctual::python
