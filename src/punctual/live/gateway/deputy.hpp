#pragma once

#include <sys/types.h>

#include "punctual/net/files.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"
#include "punctual/wire/codec.hpp"

namespace punctual::live {

/// What a gateway's new program asks of the deputy that serves in its stead. The two may be of different releases.
struct DeputyRequest {
    /// They come in this order.
    enum class Step : std::uint8_t {
        free_ports,
        invite,      ///< The new program is listening.
        report,      ///< Any number of times.
        give_place,  ///< It serves on all the same.
        leave,       ///< The new program has taken the radios. The deputy's end is the answer.
    };

    Step step{};
    bool has_earlier_place = false;  ///< The one that was left as the deputy was forked.

    static auto fields(auto& self) { return std::tie(self.step, self.has_earlier_place); }
};

struct DeputyAnswer {
    std::vector<std::string> dialled;  ///< As `LinkWire::dialled_out_of_turn`.
    std::uint64_t invited = 0;
    Buffer place;
    /// In every answer: since when it has reached fewer than two disks, if so. It has none of its own.
    std::optional<Instant> stranded_at;

    static auto fields(auto& self) { return std::tie(self.dialled, self.invited, self.place, self.stranded_at); }
};

/// The deputy's process, as the new program sees it.
class Deputy {
public:
    Deputy(net::Loop& loop, pid_t process, net::Descriptor socket);

    /// Runs the loop meanwhile. Nothing if the deputy has ended, or hangs.
    std::optional<DeputyAnswer> ask(const DeputyRequest& request);
    /// Runs the loop until `done` holds or `patience` is over, but only for as long as the deputy can serve.
    /// False if it fails to answer.
    bool serve_until(const std::function<bool()>& done, Duration patience);
    /// Has it leave, and runs the loop until it has closed its links. One that hangs is killed.
    void relieve();
    /// Stops it as any gateway is stopped, and returns when it has ended.
    void dismiss() const { dismiss(process_); }
    static void dismiss(pid_t process);

private:
    net::Loop& loop_;
    pid_t process_;
    std::unique_ptr<net::Link> link_;
    std::optional<DeputyAnswer> answer_;
    bool has_left_ = false;
    /// A process takes milliseconds to free its memory, which the loop must not wait for.
    net::Timer reaper_;
};

/// Reaps it if so. Also true if it is no child of this process.
bool has_ended(pid_t child, int* status = nullptr);
/// Kills and reaps it.
void end_child(pid_t child);

}  // namespace punctual::live

template <>
inline constexpr punctual::live::DeputyRequest::Step punctual::last_value<punctual::live::DeputyRequest::Step> =
    punctual::live::DeputyRequest::Step::leave;
