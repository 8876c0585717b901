#include "punctual/record/record_folder.hpp"

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "punctual/record/field_reader.hpp"

namespace punctual {
namespace {

namespace fs = std::filesystem;
using Files = std::span<const std::string_view>;

constexpr std::array<std::string_view, 3> stage_files{"sent.csv", "delivered.csv", "confirmed.csv"};
constexpr std::array<std::string_view, 7> other_files{"status.csv", "paths.csv", "gateways.csv", "terms.json",
                                                      "stored",     nodes_file,  neighbours_file};
constexpr std::array<std::string_view, 5> figure_files{"summary.json", "flows.csv", "timeline.csv", "links.csv",
                                                       "relays.csv"};
constexpr std::string_view message_header = "flow,t_us,payload";

fs::path disk_file(const fs::path& folder, std::string_view gateway) {
    return folder / "stored" / fmt::format("{}.csv", gateway);
}

/// A file that a record would replace, and that no record wrote.
std::optional<std::string_view> users_file_in(const fs::path& folder) {
    const auto is_there = [&](std::string_view name) { return fs::exists(folder / name); };
    if (std::ranges::all_of(stage_files, is_there)) return std::nullopt;
    for (const Files files : {Files(stage_files), Files(other_files), Files(figure_files)}) {
        for (const std::string_view name : files) {
            if (is_there(name) && !fs::is_empty(folder / name)) return name;
        }
    }
    return std::nullopt;
}

const fs::path& prepared(const fs::path& folder) {
    if (fs::exists(folder / "plant.toml")) {
        throw BadInput(fmt::format("{}: this is a plant, and a record would replace its flows.csv", folder.string()));
    }
    if (const auto name = users_file_in(folder))
        throw BadInput(fmt::format("{}: a record would replace the {} that is there", folder.string(), *name));
    fs::create_directories(folder / "stored");
    // An earlier run's figures must not pass for this one's if it is cut short.
    for (const std::string_view name : figure_files) fs::remove(folder / name);
    return folder;
}

/// The digits of a payload, without an allocation.
class Hex {
public:
    explicit Hex(ByteView bytes) : end_(boost::algorithm::hex_lower(bytes.begin(), bytes.end(), digits_.data())) {}
    [[nodiscard]] std::string_view text() const { return {digits_.data(), end_}; }

private:
    std::array<char, 2 * max_payload_bytes> digits_{};
    const char* end_;
};

std::string microseconds(std::optional<Duration> bound) { return bound ? fmt::to_string(bound->count()) : ""; }

}  // namespace

RecordWriter::RecordWriter(const fs::path& folder, const Directory& directory)
    : folder_(prepared(folder)),
      names_(directory),
      messages_{{{folder / stage_files[0], message_header},
                 {folder / stage_files[1], message_header},
                 {folder / stage_files[2], message_header}}},
      statuses_(folder / "status.csv", "flow,t_us,state,reason,cause,blame"),
      paths_(folder / "paths.csv", "flow,t_us,bound_us,chebyshev_us,hops,via,budget_left"),
      gateways_(folder / "gateways.csv", "gateway,t_us,state,reason") {
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway)
            disks_.try_emplace(device.address, disk_file(folder, device.name), "flow,payload");
    }
}

void RecordWriter::add(const MessageRow& row) {
    messages_[number(row.stage)].row("{},{},{}\n", csv_field(names_.of(row.flow)), in_us(row.at),
                                     Hex(row.payload).text());
}

void RecordWriter::add(const StatusRow& row) {
    statuses_.row("{},{},{},{},{},{}\n", csv_field(names_.of(row.flow)), in_us(row.at), csv_field(row.state),
                  csv_field(row.reason), csv_field(row.cause), csv_field(names_.of(row.blame)));
}

void RecordWriter::add(const PathRow& row) {
    paths_.row("{},{},{},{},{},{},{}\n", csv_field(names_.of(row.flow)), in_us(row.at), microseconds(row.bound),
               microseconds(row.chebyshev_bound), row.hops, csv_field(names_.of(row.via)), row.budget_left);
}

void RecordWriter::add(const StoredRow& row) {
    disks_.at(row.gateway).row("{},{}\n", csv_field(names_.of(row.flow)), Hex(row.payload).text());
}

void RecordWriter::add_gateway(const GatewayRow& row) {
    gateways_.row("{},{},{},{}\n", csv_field(names_.of(row.gateway)), in_us(row.at), csv_field(row.state),
                  csv_field(row.reason));
}

void RecordWriter::flush() {
    for (CsvWriter& file : messages_) file.flush();
    statuses_.flush();
    paths_.flush();
    gateways_.flush();
    survey_.flush();
    for (auto& [gateway, file] : disks_) file.flush();
}

void read_application_rows(const fs::path& folder, const Directory& directory, RowSink& sink) {
    using Read = FieldReader;
    const Read read(directory);
    for (const Stage stage : {Stage::sent, Stage::delivered, Stage::confirmed}) {
        read_csv(folder / stage_files[number(stage)], {"flow", "t_us", "payload"}, 3, [&](auto row) {
            sink.add(MessageRow{stage, read.flow(row[0]), Read::time(row[1]), view(Read::payload(row[2]))});
        });
    }
    read_status_rows(folder, directory, [&](const StatusRow& row) { sink.add(row); });
    if (const fs::path paths = folder / "paths.csv"; fs::exists(paths)) {
        read_csv(paths, {"flow", "t_us", "bound_us", "chebyshev_us", "hops", "via", "budget_left"}, 7, [&](auto row) {
            sink.add(PathRow{read.flow(row[0]), Read::time(row[1]), Read::bound(row[2]), Read::bound(row[3]),
                             Read::number<std::uint8_t>(row[4]), read.device(row[5]),
                             Read::number<std::int16_t>(row[6])});
        });
    }
}

void read_status_rows(const fs::path& folder, const Directory& directory,
                      const std::function<void(const StatusRow&)>& take) {
    const FieldReader read(directory);
    read_csv(folder / "status.csv", {"flow", "t_us", "state", "reason", "cause", "blame"}, 4, [&](auto row) {
        take({read.flow(row[0]), FieldReader::time(row[1]), row[2], row[3], row[4], read.device(row[5])});
    });
}

void read_gateway_rows(const fs::path& folder, const Directory& directory,
                       const std::function<void(const GatewayRow&)>& take) {
    const fs::path file = folder / "gateways.csv";
    if (!fs::exists(file)) return;
    const FieldReader read(directory);
    read_csv(file, {"gateway", "t_us", "state", "reason"}, 4, [&](auto row) {
        const auto gateway = read.device(row[0]);
        if (!gateway) throw BadInput(fmt::format("the plant has no gateway {:?}", row[0]));
        take({*gateway, FieldReader::time(row[1]), row[2], row[3]});
    });
}

void read_record(const fs::path& folder, const Directory& directory, RowSink& sink) {
    read_application_rows(folder, directory, sink);
    read_gateway_rows(folder, directory, [&](const GatewayRow& row) { sink.add_gateway(row); });
    const FieldReader read(directory);
    for (const DeviceEntry& device : directory.devices) {
        const fs::path disk = disk_file(folder, device.name);
        if (device.role != Role::gateway || !fs::exists(disk)) continue;
        read_csv(disk, {"flow", "payload"}, 2, [&](auto row) {
            sink.add(StoredRow{device.address, read.flow(row[0]), view(FieldReader::payload(row[1]))});
        });
    }
}

}  // namespace punctual
