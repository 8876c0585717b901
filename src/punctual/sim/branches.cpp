#include "punctual/sim/branches.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <list>
#include <system_error>
#include <utility>

#include "punctual/record/file.hpp"

namespace punctual::sim {
namespace {

void require(bool succeeded) {
    if (!succeeded) throw std::system_error(errno, std::generic_category(), "cannot branch the simulation");
}

/// A copy of this process, which can't outlive it.
class Branch {
public:
    Branch(std::size_t number, const std::function<std::string(std::size_t)>& work) : number_(number) {
        std::array<int, 2> ends{};
        require(pipe2(ends.data(), O_CLOEXEC) == 0);
        const pid_t parent = getpid();
        id_ = fork();
        if (id_ == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            _exit(getppid() == parent && answer(work) ? 0 : 1);
        }
        close(ends[1]);
        life_ = ends[0];
        if (id_ < 0) close(life_);
        require(id_ > 0);
    }
    Branch(const Branch&) = delete;
    Branch& operator=(const Branch&) = delete;
    ~Branch() {
        close(life_);
        if (id_ == 0) return;
        kill(id_, SIGKILL);
        waitpid(id_, nullptr, 0);
    }

    [[nodiscard]] std::size_t number() const { return number_; }
    /// It hangs up when the copy has ended.
    [[nodiscard]] int life() const { return life_; }

    std::string result() {
        int status = 0;
        require(waitpid(std::exchange(id_, 0), &status, 0) > 0);
        std::string text = answer_.read_all();
        if (status == 0) return text;
        throw std::runtime_error(WIFEXITED(status) ? text
                                                   : "a branch of the simulation was killed by signal " +
                                                         std::to_string(WTERMSIG(status)));
    }

private:
    /// No exception may leave this, or the copy would go on as if it were the original.
    [[nodiscard]] bool answer(const std::function<std::string(std::size_t)>& work) const noexcept {
        try {
            answer_.write(work(number_));
            return true;
        } catch (const std::exception& error) {
            answer_.write(error.what());
            return false;
        }
    }

    std::size_t number_;
    File answer_ = File::temporary();
    pid_t id_ = 0;
    int life_ = -1;
};

std::list<Branch>::iterator first_to_end(std::list<Branch>& running) {
    std::vector<pollfd> lives;
    lives.reserve(running.size());
    for (const Branch& branch : running) lives.push_back({.fd = branch.life()});
    while (poll(lives.data(), lives.size(), -1) < 0) require(errno == EINTR);
    return std::next(running.begin(), std::ranges::find_if(lives, &pollfd::revents) - lives.begin());
}

}  // namespace

std::vector<std::string> run_branches(std::size_t count, std::size_t jobs,
                                      const std::function<std::string(std::size_t)>& branch,
                                      const std::function<void(std::size_t)>& on_done) {
    std::vector<std::string> results(count);
    std::list<Branch> running;
    for (std::size_t started = 0, done = 0; done < count; on_done(++done)) {
        while (started < count && running.size() < jobs) running.emplace_back(started++, branch);
        const auto ended = first_to_end(running);
        results[ended->number()] = ended->result();
        running.erase(ended);
    }
    return results;
}

}  // namespace punctual::sim
