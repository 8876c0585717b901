#include "punctual/cli/side_by_side.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "punctual/host/log_line.hpp"
#include "punctual/net/files.hpp"

namespace punctual::cli {
namespace {

/// One of a child's two outputs.
struct Stream {
    net::Descriptor pipe;  ///< Closed once it has ended.
    std::string unsent;

    /// Returns the end that the child writes to.
    net::Descriptor open() {
        std::array<int, 2> ends{};
        net::require_success(pipe2(ends.data(), O_CLOEXEC) == 0, "pipe");
        pipe = net::Descriptor(ends[0]);
        return net::Descriptor(ends[1]);
    }
    [[nodiscard]] bool has_ended() const { return pipe.number() < 0; }
    void read_some() {
        std::array<char, 65536> bytes;
        const ssize_t count = read(pipe.number(), bytes.data(), bytes.size());
        if (count > 0) unsent.append(bytes.data(), static_cast<std::size_t>(count));
        if (count <= 0) pipe = net::Descriptor();
    }
    /// Up to the last line's end, or the first's.
    std::string take(std::size_t line_end) {
        const std::size_t length = line_end != std::string::npos ? line_end + 1 : has_ended() ? unsent.size() : 0;
        std::string text = unsent.substr(0, length);
        unsent.erase(0, length);
        return text;
    }
};

struct AreaProcess {
    pid_t id = 0;
    Stream output;
    Stream errors;
};

class Processes {
public:
    explicit Processes(const SideBySide& task) : task_(task), children_(task.areas.size()) {
        sigset_t stops;
        sigemptyset(&stops);
        for (const int stop : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&stops, stop);
        pthread_sigmask(SIG_BLOCK, &stops, &usual_mask_);
        signals_ = net::Descriptor(signalfd(-1, &stops, SFD_CLOEXEC));
        std::fflush(stdout);
        for (std::size_t area = 0; area < children_.size(); ++area) start(area);
    }
    Processes(const Processes&) = delete;
    Processes& operator=(const Processes&) = delete;
    ~Processes() { pthread_sigmask(SIG_SETMASK, &usual_mask_, nullptr); }

    ExitStatus finish() {
        while (std::ranges::any_of(children_, [](const AreaProcess& child) { return child.id != 0; })) serve();
        host::flush_log();
        if (!unwell_.empty()) fmt::print(stderr, "It did not end well in: {}.\n", fmt::join(unwell_, ", "));
        return gravest_;
    }

private:
    void start(std::size_t area) {
        AreaProcess& child = children_[area];
        const net::Descriptor output = child.output.open();
        const net::Descriptor errors = child.errors.open();
        const pid_t parent = getpid();
        child.id = fork();
        net::require_success(child.id >= 0, "starting a process");
        if (child.id != 0) return;
        // In a group of its own it gets Ctrl-C only once, from here.
        if (prctl(PR_SET_PDEATHSIG, SIGTERM) != 0 || getppid() != parent || setpgid(0, 0) != 0 ||
            dup2(output.number(), STDOUT_FILENO) < 0 || dup2(errors.number(), STDERR_FILENO) < 0)
            _exit(static_cast<int>(ExitStatus::failed));
        children_.clear();
        pthread_sigmask(SIG_SETMASK, &usual_mask_, nullptr);
        const ExitStatus status = to_its_end([&] { return task_.work(area); });
        host::flush_log();
        _exit(static_cast<int>(status));
    }

    void serve() {
        std::vector<pollfd> wanted{{.fd = signals_.number(), .events = POLLIN}};
        for (const AreaProcess& child : children_) {
            for (const Stream* stream : {&child.output, &child.errors})
                wanted.push_back({.fd = stream->pipe.number(), .events = POLLIN});
        }
        if (poll(wanted.data(), wanted.size(), -1) < 0) return net::require_success(errno == EINTR, "poll");
        if (wanted[0].revents != 0) pass_signal_on();
        for (std::size_t area = 0; area < children_.size(); ++area) {
            AreaProcess& child = children_[area];
            if (wanted[1 + 2 * area].revents != 0) child.output.read_some();
            if (wanted[2 + 2 * area].revents != 0) child.errors.read_some();
            pass_text_on(area);
            if (child.id != 0 && child.output.has_ended() && child.errors.has_ended()) bury(area);
        }
    }

    void pass_signal_on() {
        signalfd_siginfo signal{};
        if (read(signals_.number(), &signal, sizeof signal) != sizeof signal) return;
        for (const AreaProcess& child : children_) {
            if (child.id != 0) kill(child.id, static_cast<int>(signal.ssi_signo));
        }
    }

    void pass_text_on(std::size_t area) {
        auto& [id, output, errors] = children_[area];
        for (std::string line; !(line = errors.take(errors.unsent.find('\n'))).empty();)
            host::log_line(fmt::format("{}: {}", task_.areas[area], line.substr(0, line.find('\n'))));
        if (task_.output == SideBySide::Output::in_order && (area != next_in_order_ || !output.has_ended())) return;
        next_in_order_ = area + 1;
        const std::string text = output.take(output.has_ended() ? std::string::npos : output.unsent.rfind('\n'));
        if (text.empty()) return;
        task_.on_output ? task_.on_output(area, text) : fmt::print("{}", text);
        net::require_success(std::fflush(stdout) == 0, "cannot write the output");
    }

    void bury(std::size_t area) {
        int end = 0;
        waitpid(std::exchange(children_[area].id, 0), &end, 0);
        if (WIFSIGNALED(end)) host::log_line(fmt::format("{}: died of signal {}", task_.areas[area], WTERMSIG(end)));
        const ExitStatus status = WIFEXITED(end) ? static_cast<ExitStatus>(WEXITSTATUS(end)) : ExitStatus::failed;
        if (status != ExitStatus::ok) unwell_.push_back(task_.areas[area]);
        gravest_ = std::max(gravest_, status);
    }

    const SideBySide& task_;
    std::vector<AreaProcess> children_;
    std::size_t next_in_order_ = 0;
    sigset_t usual_mask_{};
    net::Descriptor signals_;
    std::vector<std::string> unwell_;
    ExitStatus gravest_ = ExitStatus::ok;
};

}  // namespace

ExitStatus SideBySide::run() const { return Processes(*this).finish(); }

}  // namespace punctual::cli
