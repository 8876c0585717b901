#include "punctual/sim/branches.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <system_error>
#include <utility>

#include "punctual/plant/plant.hpp"
#include "punctual/record/file.hpp"

namespace punctual::sim {
namespace {

enum BranchExit : std::uint8_t { answered, failed, had_bad_input };

void require(bool succeeded) {
    if (!succeeded) throw std::system_error(errno, std::generic_category(), "cannot branch the simulation");
}

}  // namespace

/// A copy of this process, which can't outlive it.
class Branches::Branch {
public:
    Branch(std::size_t number, const Work& work, Tell listener) : number_(number), listener_(std::move(listener)) {
        std::array<int, 2> ends{};
        require(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0);
        const pid_t parent = getpid();
        id_ = fork();
        if (id_ == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            _exit(getppid() == parent ? answer(work, ends[1]) : failed);
        }
        close(ends[1]);
        news_ = ends[0];
        if (id_ < 0) close(news_);
        require(id_ > 0);
    }
    Branch(const Branch&) = delete;
    Branch& operator=(const Branch&) = delete;
    ~Branch() {
        close(news_);
        if (id_ == 0) return;
        kill(id_, SIGKILL);
        waitpid(id_, nullptr, 0);
    }

    [[nodiscard]] std::size_t number() const { return number_; }
    [[nodiscard]] int news() const { return news_; }

    /// Call it when `news` is readable. False once the copy has ended.
    bool read_news() {
        std::array<char, PIPE_BUF> bytes{};
        const ssize_t count = read(news_, bytes.data(), bytes.size());
        require(count >= 0);
        for (const char letter : std::string_view(bytes.data(), static_cast<std::size_t>(count)))
            letter == '\n' ? listener_(std::exchange(line_, {})) : line_.push_back(letter);
        return count > 0;
    }

    std::string result() {
        int status = 0;
        require(waitpid(std::exchange(id_, 0), &status, 0) > 0);
        if (!WIFEXITED(status))
            throw std::runtime_error("a branch of the simulation was killed by signal " +
                                     std::to_string(WTERMSIG(status)));
        std::string text = answer_.read_all();
        if (WEXITSTATUS(status) == had_bad_input) throw BadInput(text);
        if (WEXITSTATUS(status) != answered) throw std::runtime_error(text);
        return text;
    }

private:
    /// No exception may leave this, or the copy would go on as if it were the original.
    [[nodiscard]] BranchExit answer(const Work& work, int news) const noexcept {
        const Tell tell = [&](const std::string& line) {
            if (listener_) require(dprintf(news, "%s\n", line.c_str()) >= 0 || errno == EAGAIN);
        };
        try {
            answer_.write(work(tell));
            return answered;
        } catch (const std::exception& error) {
            answer_.write(error.what());
            return dynamic_cast<const BadInput*>(&error) != nullptr ? had_bad_input : failed;
        }
    }

    std::size_t number_;
    Tell listener_;
    File answer_ = File::temporary();
    pid_t id_ = 0;
    int news_ = -1;
    std::string line_;  ///< As far as it has come.
};

Branches::Branches() = default;
Branches::~Branches() = default;

std::size_t Branches::start(const Work& work, Tell listener) {
    return running_.emplace_back(running_.size() + results_.size(), work, std::move(listener)).number();
}

std::size_t Branches::running() const { return running_.size(); }

void Branches::listen(bool waits) {
    std::vector<pollfd> pipes;
    pipes.reserve(running_.size());
    for (const Branch& branch : running_) pipes.push_back({.fd = branch.news(), .events = POLLIN});
    while (poll(pipes.data(), pipes.size(), waits ? 1000 : 0) < 0) require(errno == EINTR);
    auto pipe = pipes.begin();
    running_.remove_if([&](Branch& branch) {
        if (pipe++->revents == 0 || branch.read_news()) return false;
        results_[branch.number()] = branch.result();
        return true;
    });
}

const std::string& Branches::result(std::size_t number) {
    while (!has_ended(number) && !running_.empty()) listen(true);
    return results_.at(number);
}

std::vector<std::string> run_branches(std::size_t count, std::size_t jobs,
                                      const std::function<std::string(std::size_t)>& branch,
                                      const std::function<void(std::size_t)>& on_done) {
    Branches branches;
    for (std::size_t started = 0, done = 0; done < count;) {
        for (; started < count && branches.running() < jobs; ++started)
            branches.start([&](const Branches::Tell& /*tell*/) { return branch(started); });
        branches.listen(true);
        while (done < started - branches.running()) on_done(++done);
    }
    std::vector<std::string> results;
    results.reserve(count);
    for (std::size_t number = 0; number < count; ++number) results.push_back(branches.result(number));
    return results;
}

}  // namespace punctual::sim
