#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "punctual/controller/status.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/page/board.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/report/run_figures.hpp"

namespace punctual::page {

struct Sample {
    Payload payload;
    net::MachineTime sampled;
};

/// What a valve of a live plant has reported.
struct FailSafes {
    static constexpr std::size_t most = 5;

    std::deque<FailSafe> last;  ///< Oldest first.
    bool holds = false;         ///< The valve has obeyed no command since the last.
};

/// All that the page is made from. A live plant's changes while it is served, so hold `mutex` to use any of it.
struct Source {
    Source(Plant mapped, Board shown) : plant(std::move(mapped)), board(std::move(shown)) {}

    /// For its name and positions. The board has the directory that is in force.
    Plant plant;
    /// Where devices stood in earlier versions of `plant`, for those that it no longer has.
    std::map<std::string, std::optional<Position>> former_positions;
    /// Rises when a device of `plant` moves, its limits change, or the board forgets what was removed. None makes a new
    /// version of the directory.
    std::size_t moves = 0;
    Board board;
    /// A live plant's last readings.
    std::map<FlowId, Sample> newest;
    std::map<FlowId, FailSafes> fail_safes;
    /// A live plant's time 0.
    std::optional<UtcTime> started;
    /// The times for which this process was held up, and so saw nothing of a live plant.
    Spans unwatched;
    /// A live plant's gateways that have had no state yet.
    std::set<Address> unheard;
    /// A record's summary.json.
    std::string summary;
    /// A simulated run's frames on each link.
    std::vector<LinkLoad> links;
    /// For a record whose steps are longer than a second: the minutes around a time, second by second.
    std::function<std::unique_ptr<Source>(TrueTime around)> zoom;
    std::mutex mutex;
};

}  // namespace punctual::page
