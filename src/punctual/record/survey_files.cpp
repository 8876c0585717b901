#include "punctual/record/survey_files.hpp"

#include <map>

#include "punctual/record/field_reader.hpp"

namespace punctual {
namespace {

/// A name may hold any character but a control character.
constexpr char between_names = '\t';

std::string levels_field(const wire::ChannelLevels& levels) {
    std::string field;
    for (const int level : levels) field.append(field.empty() ? "" : " ").append(fmt::format_int(-level).c_str());
    return field;
}

std::string time_field(TrueTime at, std::optional<Duration> age) { return age ? fmt::to_string(in_us(at - *age)) : ""; }

std::string list_field(const auto& items, const auto& to_text) {
    std::vector<std::string> texts;
    texts.reserve(items.size());
    for (const auto& item : items) texts.emplace_back(to_text(item));
    return csv_field(fmt::to_string(fmt::join(texts, std::string{between_names})));
}

std::vector<std::string> split(std::string_view field, char separator) {
    std::vector<std::string> items;
    while (!field.empty()) {
        items.emplace_back(field.substr(0, field.find(separator)));
        field.remove_prefix(std::min(items.back().size() + 1, field.size()));
    }
    return items;
}

wire::ChannelLevels levels_of(const std::string& field) {
    wire::ChannelLevels levels;
    for (const std::string& text : split(field, ' ')) {
        const int dbm = FieldReader::number<int>(text);
        if (dbm > 0 || dbm < -255 || levels.size() == wire::ChannelLevels::static_capacity)
            throw BadInput(fmt::format("{:?} is not up to 16 levels from -255 to 0 dBm", field));
        levels.push_back(static_cast<std::uint8_t>(-dbm));
    }
    return levels;
}

std::optional<Duration> age_of(TrueTime at, const std::string& field) {
    return field.empty() ? std::nullopt : std::optional(at - FieldReader::time(field));
}

/// Two lists that go together, item by item.
void for_each_pair(const std::string& one, const std::string& other, const auto& take) {
    const std::vector<std::string> firsts = split(one, between_names);
    const std::vector<std::string> seconds = split(other, between_names);
    if (firsts.size() != seconds.size()) throw BadInput(fmt::format("{:?} and {:?} differ in length", one, other));
    for (std::size_t i = 0; i < firsts.size(); ++i) take(firsts[i], seconds[i]);
}

}  // namespace

SurveyWriter::SurveyWriter(const std::filesystem::path& folder, const Names& names)
    : names_(names),
      nodes_(folder / nodes_file,
             "device,t_us,plan,ways_up,valves,ways_down,joins,joined_us,reported_us,lost,lost_us,noise_dbm,noise_us"),
      neighbours_(folder / neighbours_file, "device,t_us,neighbour,measured_us,beacons_percent,signal_dbm") {}

void SurveyWriter::add(TrueTime at, wire::NodeLinks links) {
    // A record has no names for what was added to the plant during its run.
    const auto is_new = [this](auto numbered) { return names_.of(numbered).empty(); };
    if (is_new(links.node)) return;
    links.ways_up.erase(std::ranges::find_if(links.ways_up, is_new), links.ways_up.end());
    std::erase_if(links.ways_down, [&](const wire::WayDown& way) { return is_new(way.flow) || is_new(way.next); });
    std::erase_if(links.lost, [&](const wire::LostLink& lost) { return is_new(lost.neighbour); });
    const std::string device = csv_field(names_.of(links.node));
    nodes_.row("{},{},{},{},{},{},{},{},{},{},{},{},{}\n", device, in_us(at), name(links.plan),
               list_field(links.ways_up, [&](Address next) { return names_.of(next); }),
               list_field(links.ways_down, [&](const wire::WayDown& way) { return names_.of(way.flow); }),
               list_field(links.ways_down, [&](const wire::WayDown& way) { return names_.of(way.next); }), links.joins,
               time_field(at, links.join_age), time_field(at, links.report_age),
               list_field(links.lost, [&](const wire::LostLink& lost) { return names_.of(lost.neighbour); }),
               list_field(links.lost, [&](const wire::LostLink& lost) { return time_field(at, lost.age); }),
               levels_field(links.noise), time_field(at, links.noise_age));
    if (!links.neighbours) return;
    for (const wire::HeardNeighbour& heard : *links.neighbours) {
        if (is_new(heard.neighbour)) continue;
        neighbours_.row("{},{},{},{},{},{}\n", device, in_us(at), csv_field(names_.of(heard.neighbour)),
                        time_field(at, heard.age), heard.beacons, levels_field(heard.signal));
    }
}

void SurveyWriter::flush() {
    nodes_.flush();
    neighbours_.flush();
}

void read_survey(const std::filesystem::path& folder, const Directory& directory,
                 const std::function<void(TrueTime at, wire::NodeLinks links)>& take) {
    if (!exists(folder / nodes_file)) return;
    const FieldReader read(directory);
    const auto device = [&](const std::string& name) {
        if (const std::optional<Address> found = read.device(name)) return *found;
        throw BadInput(fmt::format("the plant has no device {:?}", name));
    };
    std::map<std::pair<Address, TrueTime>, std::vector<wire::HeardNeighbour>> heard;
    read_csv(folder / neighbours_file, {"device", "t_us", "neighbour", "measured_us", "beacons_percent", "signal_dbm"},
             6, [&](auto row) {
                 const TrueTime at = FieldReader::time(row[1]);
                 heard[{device(row[0]), at}].push_back({device(row[2]), age_of(at, row[3]),
                                                        FieldReader::number<std::uint8_t>(row[4]), levels_of(row[5])});
             });
    const std::vector<std::string_view> columns{"device",    "t_us",      "plan",      "ways_up",     "valves",
                                                "ways_down", "joins",     "joined_us", "reported_us", "lost",
                                                "lost_us",   "noise_dbm", "noise_us"};
    read_csv(folder / nodes_file, columns, columns.size(), [&](auto row) {
        const TrueTime at = FieldReader::time(row[1]);
        const auto* plan = std::ranges::find(wire::plan_state_names, row[2]);
        if (plan == wire::plan_state_names.end()) throw BadInput(fmt::format("{:?} is no state of a plan", row[2]));
        wire::NodeLinks links{.node = device(row[0]),
                              .plan = static_cast<wire::PlanState>(plan - wire::plan_state_names.begin()),
                              .joins = FieldReader::number<std::uint32_t>(row[6]),
                              .join_age = age_of(at, row[7]),
                              .report_age = age_of(at, row[8]),
                              .noise = levels_of(row[11]),
                              .noise_age = age_of(at, row[12])};
        for (const std::string& next : split(row[3], between_names)) links.ways_up.push_back(device(next));
        for_each_pair(row[4], row[5], [&](const std::string& flow, const std::string& next) {
            links.ways_down.push_back({read.flow(flow), device(next)});
        });
        for_each_pair(row[9], row[10], [&](const std::string& neighbour, const std::string& since) {
            links.lost.push_back({device(neighbour), at - FieldReader::time(since)});
        });
        if (auto found = heard.extract({links.node, at})) links.neighbours = std::move(found.mapped());
        take(at, std::move(links));
    });
}

}  // namespace punctual
