#include "punctual/controller/promise/missed_readings.hpp"

#include <map>
#include <utility>

namespace punctual::control {
namespace {

using Run = MissedReadings::Run;

constexpr std::int64_t oldest_age = window_messages - 2;

auto name_of(const Run& run) { return std::tie(run.hardware, run.from, run.writer); }

/// The readings of a run that are held, on a line on which runs overlap only if they share readings. Those that are
/// assumed for the end of a life may never have had their serials, so each block is given room for them.
std::pair<Serial, Serial> extent(const Run& run) {
    const Serial first = run.from + run.from / serial_block * window_messages;
    return {first, first + static_cast<Serial>(std::min(run.count, run.held))};
}

/// None of the run's readings has this serial, or a later one.
Serial end_of(const Run& run) {
    const Serial unbroken = run.from + static_cast<Serial>(run.count);
    return run.exposure ? run.exposure->until.value_or(unbroken) : unbroken;
}

}  // namespace

std::int64_t MissedReadings::distance_to(Serial serial) const {
    if (serial <= counted_to_) return 0;
    const bool same_life = serial / serial_block == counted_to_ / serial_block;
    return static_cast<std::int64_t>(same_life ? serial - counted_to_ : serial % serial_block);
}

bool MissedReadings::count_to(Serial next) {
    counting_ = true;
    const bool aged_out = move_to(next);
    if (!first_counted_) first_counted_ = {next, position_};
    return aged_out;
}

bool MissedReadings::move_to(Serial next) {
    // Another controller may have counted a few readings further. One that is a block ahead saw another transmitter.
    if (next <= counted_to_ && counted_to_ - next < serial_block) return false;
    const int before = count();
    const std::int64_t sent = distance_to(next);
    counted_to_ = next;
    position_ += sent;
    unnamed_.add(sent, 0);
    if (!runs_.empty() && position_ - oldest_ > oldest_age) recount();
    return count() != before;
}

void MissedReadings::add(Run run, Serial sent_by) {
    run.hardware = hardware_;
    run.count = std::min(run.count, window_messages);
    run.position = position_ + distance_to(sent_by);
    if (std::ranges::binary_search(runs_, name_of(run), {}, name_of)) return;
    insert(run);
    recount();
}

void MissedReadings::insert(const Run& run) {
    const auto known = std::ranges::lower_bound(runs_, name_of(run), {}, name_of);
    if (known == runs_.end() || name_of(*known) != name_of(run)) return void(runs_.insert(known, run));
    // Both copies' counts are upper bounds, and both ages are lower bounds.
    known->count = std::min(known->count, run.count);
    known->position = std::min(known->position, run.position);
}

void MissedReadings::on_replaced(std::uint32_t hardware) {
    // A flow that has moved to another device may keep its number of hardware.
    if (std::exchange(hardware_, hardware) == hardware) forget_serials();
    counted_to_ = 0;
    first_counted_.reset();
}

std::int64_t MissedReadings::sent_since(std::optional<Serial> counted_to) const {
    if (!counted_to) return 0;
    if (*counted_to / serial_block == counted_to_ / serial_block)
        return static_cast<std::int64_t>(counted_to_) - static_cast<std::int64_t>(*counted_to);
    if (*counted_to > counted_to_) return -window_messages - distance_to(*counted_to);
    // Serials don't say how long an earlier life went on, but this controller may have counted that.
    const std::int64_t counted =
        first_counted_ && *counted_to <= first_counted_->first ? position_ - first_counted_->second : 0;
    return std::max(static_cast<std::int64_t>(counted_to_ % serial_block), counted);
}

void MissedReadings::merge(const std::vector<SavedMisses>& saved, std::optional<Serial> counted_to) {
    if (!counting_ && counted_to > counted_to_) move_to(*counted_to);
    const std::int64_t later = sent_since(counted_to);
    for (const SavedMisses& misses : saved) {
        Serial from = 0;
        for (const SavedMisses::Run& copy : misses.runs) {
            Run run{.hardware = misses.hardware,
                    .from = from += copy.step,
                    .writer = misses.writer,
                    .count = std::min<std::int64_t>(copy.count, window_messages),
                    .exposure = copy.exposure,
                    .held = 0};
            // A controller that is behind passes on runs that it has not counted up to, and can give them no age.
            const bool undated = copy.age == 0 && run.hardware == hardware_ && counted_to && end_of(run) > *counted_to;
            run.position = position_ - (undated ? sent_since(end_of(run)) : copy.age + later);
            insert(run);
        }
    }
    recount();
}

void MissedReadings::merge(const std::vector<std::uint16_t>& ages, std::int64_t later,
                           std::optional<Serial> counted_to) {
    if (!ages.empty()) unnamed_.merge({ages, later + std::max<std::int64_t>(sent_since(counted_to), 0)});
}

void MissedReadings::hold(const std::function<bool(const Run&)>& which) {
    for (Run& run : runs_) {
        if (run.held < run.count && which(run)) run.held = window_messages;
    }
    recount();
}

void MissedReadings::hold_before(Serial serial) {
    for (Run& run : runs_) {
        if (run.hardware == hardware_ && run.from < serial)
            run.held = std::max(run.held, static_cast<std::int64_t>(serial - run.from));
    }
    recount();
}

void MissedReadings::narrow(const std::function<void(Run&)>& evidence) {
    for (Run& run : runs_) {
        if (run.exposure && run.count > 0 && run.hardware == hardware_) evidence(run);
    }
}

std::int64_t MissedReadings::settle(const SendingRecord& record, std::uint64_t writer) {
    std::int64_t given_back = 0;
    narrow([&](Run& run) {
        record.leave_out_later_life(*run.exposure, run.ended);
        const std::int64_t before = std::exchange(run.count, record.most_in(*run.exposure, run.count));
        if (run.writer == writer) given_back += before - run.count;
    });
    recount();
    return given_back;
}

int MissedReadings::count_held(const std::function<bool(const Run&)>& which) const {
    Serial count = 0;
    std::pair<std::uint32_t, Serial> reached;
    for (const Run& run : runs_) {
        if (run.held == 0 || !which(run)) continue;
        const auto [first, end] = extent(run);
        const Serial from = run.hardware == reached.first ? std::clamp(reached.second, first, end) : first;
        count += end - from;
        reached = std::max(reached, {run.hardware, end});
    }
    return static_cast<int>(std::min<Serial>(count, window_messages));
}

int MissedReadings::count_in(Serial from, Serial until) const {
    return count_held(
        [&](const Run& run) { return run.hardware == hardware_ && from <= run.from && run.from < until; });
}

int MissedReadings::assumed(const SendingRecord& record) const {
    return held_ - count_held([&](const Run& run) {
               return !run.exposure ||
                      (run.hardware == hardware_ && run.exposure->placed && record.pace_in(*run.exposure) > 0us);
           });
}

void MissedReadings::recount() {
    std::erase_if(runs_, [this](const Run& run) { return position_ - run.position > oldest_age; });
    if (!runs_.empty()) oldest_ = std::ranges::min_element(runs_, {}, &Run::position)->position;
    held_ = count_held([](const Run& /*run*/) { return true; });
}

std::vector<SavedMisses> MissedReadings::saved() const {
    std::map<std::pair<std::uint64_t, std::uint32_t>, std::pair<SavedMisses, Serial>> by_writer;
    const Run* last = nullptr;
    for (const Run& run : runs_) {
        // Controllers that run side by side count the same misses. A run that was given back whole is still saved, so
        // that an older copy can't take its place.
        if (!run.exposure && last != nullptr && !last->exposure && last->count >= run.count &&
            std::tie(last->hardware, last->from) == std::tie(run.hardware, run.from))
            continue;
        last = &run;
        auto& [misses, from] = by_writer[{run.writer, run.hardware}];
        misses.writer = run.writer;
        misses.hardware = run.hardware;
        misses.runs.push_back({run.from - std::exchange(from, run.from), static_cast<std::uint16_t>(run.count),
                               static_cast<std::uint16_t>(std::max<std::int64_t>(position_ - run.position, 0)),
                               run.count > 0 ? run.exposure : std::nullopt});
    }
    std::vector<SavedMisses> saved;
    saved.reserve(by_writer.size());
    for (auto& [writer, misses] : by_writer) saved.push_back(std::move(misses.first));
    return saved;
}

void MissedReadings::forget_serials() {
    std::vector<std::uint16_t> ages = unnamed_.ages();
    const std::size_t before = ages.size();
    for (const Run& run : runs_) {
        const auto age = static_cast<std::uint16_t>(std::max<std::int64_t>(position_ - run.position, 0));
        ages.insert(ages.end(), static_cast<std::size_t>(std::min(run.count, run.held)), age);
    }
    // Of runs that overlap, the younger count.
    std::sort(ages.begin() + static_cast<std::ptrdiff_t>(before), ages.end());
    ages.resize(before + static_cast<std::size_t>(held_));
    std::ranges::sort(ages);
    ages.resize(std::min<std::size_t>(ages.size(), window_messages));
    unnamed_ = {ages, 0};
    runs_.clear();
    recount();
}

}  // namespace punctual::control
