#pragma once

#include <map>
#include <optional>
#include <vector>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/quorum.hpp"

namespace punctual::control {

/// What is known of other controllers' lives, from their claims and from the gateways' word.
class Others {
public:
    /// Takes a gateway's whole list of those whose links closed while they were talking and saving. Returns true if it
    /// has changed.
    bool on_word(Address gateway, const std::vector<std::uint64_t>& stopped);
    /// Whether that controller's `Claims` of this number were its last to come.
    [[nodiscard]] bool is_repeat(std::uint64_t controller, std::uint64_t number) const;
    void on_claims(Instant now, std::uint64_t controller, std::uint64_t number);
    /// Call it at each beat. Since `listening_since`, every running controller's claims have been getting through.
    /// Returns true if anything has changed.
    bool review(Instant now, Instant listening_since);
    void set_quorum(const Quorum& quorum);

    /// Its links have closed at a majority of the gateways, and at two at least, which is no accident of one link.
    /// All that such a one sent has arrived, whereas one that just falls silent may be cut off, and promising still.
    [[nodiscard]] bool stopped(std::uint64_t controller) const;
    /// It was still running after this controller had been watching for a moment from `since`.
    [[nodiscard]] bool ran_after(std::uint64_t controller, Instant since) const;
    /// It has been without a majority of the gateways for so long that its promises have ended.
    [[nodiscard]] bool gone(std::uint64_t controller) const;
    [[nodiscard]] bool all_gone() const;
    /// Since when that controller has been heard without a break, or `long_ago` if it is unknown.
    [[nodiscard]] Instant present_since(std::uint64_t controller) const;
    /// It has listened for long enough to have heard every controller that runs.
    [[nodiscard]] bool knows_all() const { return listened_; }
    /// Grows whenever an answer of this class may have changed.
    [[nodiscard]] std::uint64_t version() const { return version_; }

private:
    struct Heard {
        Instant first;
        Instant last;
        Instant back;  ///< When its last silence ended.
        std::uint64_t number = 0;
        bool gone = false;
    };

    std::map<Address, std::vector<std::uint64_t>> stopped_;
    std::map<std::uint64_t, Heard> heard_;
    Quorum quorum_;
    bool listened_ = false;  ///< For long enough to call those gone that it has never heard.
    std::uint64_t version_ = 1;
};

}  // namespace punctual::control
