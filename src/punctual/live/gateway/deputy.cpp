#include "punctual/live/gateway/deputy.hpp"

#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "punctual/net/local_socket.hpp"
#include "punctual/wire/tagged.hpp"

namespace punctual::live {
namespace {

constexpr Duration deputy_limit = 1s;
constexpr Duration reaping_gap = 20ms;
constexpr Duration report_gap = 20ms;

}  // namespace

bool has_ended(pid_t child, int* status) { return waitpid(child, status, WNOHANG) != 0; }

void end_child(pid_t child) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
}

Deputy::Deputy(net::Loop& loop, pid_t process, net::Descriptor socket)
    : loop_(loop), process_(process), link_(net::local_link(loop, std::move(socket))), reaper_(loop, [this] {
          if (!has_ended(process_)) reaper_.set_after(reaping_gap);
      }) {
    link_->start({[this](ByteView bytes) { answer_ = tagged::decode<DeputyAnswer>(bytes); },
                  [this](const std::string& /*reason*/) { has_left_ = true; }});
}

std::optional<DeputyAnswer> Deputy::ask(const DeputyRequest& request) {
    link_->send(tagged::encoded(request));
    link_->flush();
    loop_.run_until([this] { return answer_ || has_left_; }, deputy_limit);
    return std::exchange(answer_, std::nullopt);
}

bool Deputy::serve_until(const std::function<bool()>& done, Duration patience) {
    for (const net::MachineTime limit = net::machine_now() + patience; net::machine_now() < limit;) {
        const std::optional<DeputyAnswer> report = ask({DeputyRequest::Step::report});
        if (!report) return false;
        if (report->stranded_at || loop_.run_until(done, report_gap)) break;
    }
    return true;
}

void Deputy::relieve() {
    ask({DeputyRequest::Step::leave});
    has_left_ ? reaper_.set_after(reaping_gap) : end_child(process_);
}

void Deputy::dismiss(pid_t process) {
    kill(process, SIGTERM);
    for (const net::MachineTime limit = net::machine_now() + deputy_limit; !has_ended(process);) {
        if (net::machine_now() > limit) return end_child(process);
        std::this_thread::sleep_for(200us);
    }
}

}  // namespace punctual::live
