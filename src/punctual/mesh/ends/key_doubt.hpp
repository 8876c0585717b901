#pragma once

#include <algorithm>
#include <cstdint>

namespace punctual::mesh {

/// Keeps an honest sender with an outdated key or deadline from getting lucky. All its messages decipher to noise, for
/// as long as it runs, and one would fit in the end. So after a run of them, it takes two that fit in a row.
class KeyDoubt {
public:
    static constexpr std::uint8_t longest_run = 16;

    void on_noise() { run_ = std::min<std::uint8_t>(run_ + 1, longest_run); }
    /// Whether to believe a message that fits.
    [[nodiscard]] bool on_fit() {
        const bool believed = run_ < longest_run;
        run_ = believed ? 0 : longest_run - 1;
        return believed;
    }

private:
    std::uint8_t run_ = 0;
};

}  // namespace punctual::mesh
