#include "punctual/python/session.hpp"

#include <unistd.h>

namespace punctual::python {

Session::Session(client::AreaAccess plant, ControllerRole given_role, Duration patience,
                 std::shared_ptr<Program> program)
    : program_(std::move(program)),
      area(plant.name),
      role(given_role),
      process_(getpid()),
      thread_([this, plant = std::move(plant), patience] {
          std::exception_ptr failure;
          try {
              serve(plant, patience);
          } catch (...) {
              failure = std::current_exception();
          }
          const std::lock_guard lock(program_->mutex);
          if (failure) ended_ = failure;
          if (connection_ == nullptr) connected_.set_exception(ended_);
          // The calls that it never got to go with it, which wakes their callers.
          loop_.reset();
      }) {}

Session::~Session() { close(); }  // NOLINT(bugprone-exception-escape): joining another thread does not fail.

void Session::touch() {
    if (inherited()) throw Closed();
    const std::lock_guard lock(program_->mutex);
    if (ended_) std::rethrow_exception(ended_);
    program_->last_touch = net::machine_now();
    program_->touched.notify_all();
}

void Session::stop() {
    if (inherited()) return;
    if (const std::lock_guard lock(program_->mutex); !ended_) {
        ended_ = std::make_exception_ptr(Closed());
        loop_->stop();
        program_->touched.notify_all();
    }
}

void Session::close() {
    if (inherited()) return;
    stop();
    std::call_once(joined_, [this] { thread_.join(); });
}

bool Session::inherited() const { return getpid() != process_; }

std::future<void> Session::call(std::function<void(Connection&)> work) {
    touch();
    const auto task = std::make_shared<std::packaged_task<void(Connection&)>>(std::move(work));
    std::future<void> done = task->get_future();
    const std::lock_guard lock(program_->mutex);
    if (loop_) loop_->post([this, task] { (*task)(*connection_); });
    return done;
}

void Session::serve(const client::AreaAccess& plant, Duration patience) {
    Connection connection(*loop_, plant, role, inbox);
    if (area.empty()) connection.plant.connect(patience);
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
    std::unique_lock lock(program_->mutex);
    const auto is_alive = [&] { return ended_ || net::machine_now() <= program_->last_touch + *limit + tick; };
    if (is_alive()) return;
    const net::MachineTime paused = net::machine_now();
    program_->touched.wait(lock, is_alive);
    connection_->on_resumed(net::machine_now() - paused);
}

}  // namespace punctual::python
