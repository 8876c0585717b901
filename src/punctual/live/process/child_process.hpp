#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "punctual/core/time.hpp"
#include "punctual/net/files.hpp"

namespace punctual::live {

/// A process that cannot outlive this one: the kernel kills it, stopped or not, when the thread that started it ends.
/// It has a process group of its own, so the terminal's signals reach only its parent.
class ChildProcess {
public:
    /// Where the kernel shares cores out by session, one of its own keeps a process clear of the terminal's other work.
    enum class Session : bool { parents, own };

    /// `command` begins with the program's path. The child gets `link` as its `supervisor_descriptor`.
    /// Throws std::system_error.
    ChildProcess(const std::vector<std::string>& command, const net::Descriptor& link, Session session);
    ChildProcess(const ChildProcess&) = delete;
    ChildProcess& operator=(const ChildProcess&) = delete;
    /// Kills it, and waits until it is gone.
    ~ChildProcess();

    [[nodiscard]] pid_t id() const { return id_; }
    void signal(int number) const;
    /// For when `next_change` has told of its end: its id may be another process's by now.
    void forget() { id_ = 0; }
    /// The memory that it shares with no other process.
    [[nodiscard]] std::size_t own_memory_bytes() const;

private:
    pid_t id_ = 0;
};

/// As exec takes them. They point into `words`.
std::vector<char*> as_arguments(std::vector<std::string>& words);

struct ChildChange {
    enum class Kind : std::uint8_t { stopped, continued, ended };
    pid_t id = 0;
    Kind kind = Kind::ended;
    std::string how;  ///< How it ended.
    Duration processor_time{};
    bool gave_up = false;  ///< It ended by itself, with an error.
    bool in_good_order = false;
};

/// What has happened to any child of this process and has not been told yet.
std::optional<ChildChange> next_change();

}  // namespace punctual::live
