#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "punctual/host/valve_note_files.hpp"
#include "punctual/mesh/station_config.hpp"
#include "punctual/net/files.hpp"

namespace punctual::host {

/// A line that differs for each start of each machine.
std::string machine_start();

/// Nonces are made of the address and the counter, so the file goes by the address, whatever the node is called.
std::filesystem::path boot_counter_path(const std::filesystem::path& folder, Address address);

/// Without taking the counter. A missing file counts as 0. Throws std::runtime_error if it is damaged.
std::uint64_t read_boot_count(const std::filesystem::path& path);

/// A boot counter in a file of short lines, each of which lies within a sector and is overwritten in place: the count,
/// and for a device with valves their fences, which therefore can't be lost without it.
/// It stays locked, since two processes that shared a counter would share their nonces.
class BootCounterFile final : public BootCounter {
public:
    using Fences = std::vector<std::pair<FlowId, Serial>>;

    /// Syncs the next value at once, so that the write that every start makes does not have to wait for the disk.
    /// A missing file counts as 0. Throws std::runtime_error if it is damaged or in use.
    explicit BootCounterFile(const std::filesystem::path& path);

    [[nodiscard]] std::uint64_t read() const override { return value_; }
    /// Throws at once if a write in the background still waits for the disk.
    void write(std::uint64_t value) override;
    void prepare(std::uint64_t value) override;
    /// The note is in a file beside it. A sync would hold up an alarm's first reading, so there is none, and the note
    /// counts only until the machine itself restarts.
    [[nodiscard]] std::uint64_t read_note() const override;
    void write_note(std::uint64_t value) override;
    /// Call it now and then. It removes a note that a failing disk has kept from being replaced.
    void clear_stale_note();
    /// The first reading begins to make its line, so that a full disk can still take it. It also takes in the fence's
    /// own file of releases up to 0.2.0, and throws std::runtime_error if that is damaged.
    [[nodiscard]] Serial read_fence(FlowId flow) const override;
    void write_fence(FlowId flow, Serial serial) override;
    bool write_fence_soon(FlowId flow, Serial serial) override;
    [[nodiscard]] std::uint64_t read_valve_note(FlowId flow) const override { return valve_notes_.read(flow); }
    void write_valve_note(FlowId flow, std::uint64_t value) override { valve_notes_.write(flow, value); }
    /// Leaves the file to the next start. Writing any other value then throws.
    void let_go();

private:
    void store(std::uint64_t value);
    void store_in_background(std::uint64_t value, Fences fences) const;
    [[nodiscard]] bool is_preparing() const;
    /// Waits for the write in the background, if any.
    void await_prepared() const;
    /// Gives the place of the flow's line, which is new if it had none.
    std::size_t add_line(FlowId flow) const;
    [[nodiscard]] Fences fences_with(FlowId flow, Serial serial) const;
    void store_fence(FlowId flow, Serial serial) const;

    std::filesystem::path path_;
    net::Descriptor file_;
    std::uint64_t value_ = 0;
    mutable std::uint64_t stored_ = 0;
    mutable std::future<std::pair<std::uint64_t, Fences>> prepared_;
    mutable std::string last_failure_;         ///< Of a write in the background.
    std::map<FlowId, Serial> waiting_fences_;  ///< They all go with the next write.
    std::map<FlowId, Serial> begun_fences_;    ///< Whose outcome the valve has not been told.
    bool has_stale_note_ = false;
    bool count_failed_ = false;
    bool fence_failed_ = false;
    mutable Fences fences_;  ///< In the order of their lines.
    ValveNoteFiles valve_notes_{path_};
};

}  // namespace punctual::host
