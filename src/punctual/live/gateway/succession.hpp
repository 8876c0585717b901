#pragma once

#include <csignal>
#include <stdexcept>
#include <string>
#include <vector>

#include "punctual/live/gateway/deputy.hpp"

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
    /// Returns only in the deputy, with its socket to the new program. It must end at SIGTERM, and dies with the
    /// process. The process itself does `last_work` while the deputy serves, without the loop. No other thread may be
    /// running.
    [[nodiscard]] net::Descriptor begin(net::Loop& loop, const std::function<void()>& last_work) const;
    /// For the new program, once. Null if it has none.
    static std::unique_ptr<Deputy> find_deputy(net::Loop& loop);
    /// For the new program, once it has taken over. Its signals have waited until then.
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

    std::string program_;
    std::vector<std::string> words_;
};

}  // namespace punctual::live
