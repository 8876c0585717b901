#pragma once

#include <csignal>
#include <stdexcept>
#include <string>
#include <vector>

#include "punctual/net/loop.hpp"

namespace punctual::live {

/// Makes a gateway restart in place.
inline constexpr int restart_signal = SIGUSR2;
/// Stops a gateway as SIGTERM does, once its peers have taken its cell.
inline constexpr int hand_over_signal = SIGUSR1;

/// How a process becomes the program that is now installed, without a pause in its work. It forks a deputy, which
/// carries on while the process itself loads the new program. So whoever started it keeps its process id.
class Succession {
public:
    Succession();

    /// Whether the installed program succeeds with this command line and `option`. Runs the loop meanwhile.
    [[nodiscard]] bool rehearse(net::Loop& loop, const std::string& option) const;
    /// Returns only in the deputy, which must end at SIGTERM, and dies with the process.
    /// No other thread may be running.
    void begin(net::Loop& loop) const;
    /// For the new program, once it has loaded and handles its signals. Returns when the deputy, if any, has ended.
    static void complete();
    /// For the new program. Its disk may have failed since the check, so while the deputy serves, what throws is tried
    /// again. A signal to stop ends both processes meanwhile.
    static auto patiently(const auto& open) {
        for (;;) {
            try {
                return open();
            } catch (const std::runtime_error& error) {
                if (!wait_after(error)) throw;
            }
        }
    }

private:
    static bool wait_after(const std::runtime_error& error);
    static void dismiss_deputy();

    std::string program_;
    std::vector<std::string> words_;
};

}  // namespace punctual::live
