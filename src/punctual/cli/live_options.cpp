#include "punctual/cli/live_options.hpp"

#include <fmt/core.h>

#include <cstdlib>

#include "punctual/live/provisioning/origin.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/net/files.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {
namespace {

live::StateFolder existing_state(const live::Path& folder) {
    refuse_complex(folder);
    if (exists(folder / live::numbering_file)) return {folder};
    throw BadInput(fmt::format("{} is not the state folder of a plant that has run", folder.string()));
}

/// A gateway may see a short command's certificate too briefly to warn of it.
client::Access read_and_warn(const std::filesystem::path& folder) {
    client::Access access = client::read_access(folder);
    if (const std::string warning = access.credential.file->warning(); !warning.empty())
        fmt::print(stderr, "Warning: {}.\n", warning);
    return access;
}

/// A client can do without it. The commands that need it say what is wrong.
std::optional<net::Credential> readable_authority(const live::StateFolder& state) try {
    net::Credential authority{net::read_file(state.authority())};
    std::ignore = net::facts_of(authority);
    return authority;
} catch (const std::runtime_error&) {
    return std::nullopt;
}

/// `renew authority` writes the authority first. A backup from that moment has an operator of the retired one.
/// The file itself is mended, since other programs read it too.
client::Access operators_access(const live::StateFolder& state) {
    const std::filesystem::path folder = state.client(live::operator_client);
    client::Access access = read_and_warn(folder);
    const std::optional<net::Credential> authority = readable_authority(state);
    if (const net::CertificateFacts own = net::facts_of(access.credential);
        authority && own.authority < net::facts_of(*authority).authority) {
        access.credential = {.pem = net::issue(*authority, own.holder).pem, .is_drill = live::is_drill(state)};
        net::write_private_file(folder / client::credential_file, access.credential.pem);
    }
    return access;
}

/// Whoever has started a drill may well mean that.
void refuse_beside_drill(const live::StateFolder& real) {
    const std::optional<live::StateFolder> drill = live::running_drill();
    if (!drill) return;
    throw BadInput(
        fmt::format("a drill is running too; name the folder of a plant, or choose one with\n"
                    "  --state {}  (the real plant)\n  --state {}  (the drill)",
                    real.root.string(), drill->root.string()));
}

bool is_of_plant(const client::Access& access, const live::StateFolder& state) {
    return access.credential.is_drill == live::is_drill(state) && live::has_issued(state, access.credential);
}

}  // namespace

std::optional<live::Path> LivePlantOptions::from_environment(const char* variable) {
    const char* value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): nothing here changes the environment.
    return value != nullptr && *value != '\0' ? std::optional<live::Path>(value) : std::nullopt;
}

void LivePlantOptions::declare(Arguments& arguments, const std::string& name, const std::string& help) {
    arguments.add(name, words_, help + ". A plant's folder may come first, to choose among running plants");
    declare_state(arguments);
}

void LivePlantOptions::declare_alone(Arguments& arguments) {
    arguments.add("PLANT", plant_, "A plant's folder, to choose among running plants");
    declare_state(arguments);
    declare_access(arguments);
}

void LivePlantOptions::declare_state(Arguments& arguments) {
    arguments.add("--state", state_, "The plant's state folder, if `run` was given one. Default: $PUNCTUAL_STATE")
        .called("DIR");
}

void LivePlantOptions::declare_access(Arguments& arguments) {
    takes_access_ = true;
    arguments
        .add("--access", access_,
             "A client's folder from `punctual credential`, for a plant on any machine. Default: $PUNCTUAL_ACCESS")
        .called("DIR");
}

bool LivePlantOptions::names_plant() const {
    std::error_code unreadable;
    if (!names_plant_) {
        names_plant_ = !plant_ && !words_.empty() &&
                       (exists(live::Path(words_.front()) / "plant.toml", unreadable) || is_complex(words_.front()));
    }
    return *names_plant_;
}

std::vector<std::string> LivePlantOptions::words() const {
    return {words_.begin() + (names_plant() ? 1 : 0), words_.end()};
}

std::optional<std::filesystem::path> LivePlantOptions::plant() const {
    return names_plant() ? std::optional<std::filesystem::path>(words_.front()) : plant_;
}

live::StateFolder LivePlantOptions::state(Use use) const {
    if (access_ && !state_) {
        const live::StateFolder around{weakly_canonical(*access_ / "../..")};
        if (plant() && live::has_origin(around, plant().value())) return existing_state(around.root);
    }
    constexpr std::string_view advice =
        "name its state folder with --state. A client's folder lacks the keys that this command needs";
    if (is_named() || !usual_access_) return find_state(use, advice);
    if (is_complex(*usual_access_)) {
        throw BadInput(fmt::format("PUNCTUAL_ACCESS is {}, which need not have every area: name the complex, or {}",
                                   usual_access_->string(), advice));
    }
    live::StateFolder running = find_state(use, advice);
    if (is_of_plant(client::read_access(*usual_access_), running)) return running;
    throw BadInput(fmt::format("PUNCTUAL_ACCESS is {}, which is not of the plant that runs here: name a plant, or {}",
                               usual_access_->string(), advice));
}

live::StateFolder LivePlantOptions::find_state(Use use, std::string_view advice) const {
    if (state_) return existing_state(*state_);
    const auto& usual = usual_state_;
    const auto named = plant();
    if (named) refuse_complex(*named);
    if (!usual) {
        if (const auto found = live::find_state_folder(named)) {
            if (!named && use == Use::commanding) refuse_beside_drill(*found);
            return *found;
        }
        throw BadInput(fmt::format("no such plant is running: start one with `punctual run PLANT`, or {}", advice));
    }
    live::StateFolder folder = existing_state(*usual);
    if (!named || live::has_origin(folder, *named)) return folder;
    throw BadInput(
        fmt::format("PUNCTUAL_STATE is {}, which was not last run or provisioned from {}: unset it, or name the "
                    "state folder with --state",
                    usual->string(), named->string()));
}

client::Access LivePlantOptions::access(Use use) const {
    if (plant()) refuse_complex(plant().value());
    if (access_) return read_and_warn(*access_);
    const auto& usual = usual_access_;
    if (!usual) return operators_access(find_state(use, "say where it is with --state or --access"));
    client::Access access = read_and_warn(*usual);
    if (!state_ && !plant()) return access;
    if (!state_ && !usual_state_ && !live::has_state_here(plant().value())) {
        if (use == Use::reading) return access;
        throw BadInput(
            fmt::format("PUNCTUAL_ACCESS is {}, and nothing here shows that it leads to {}: leave the plant's folder "
                        "out, or name the client's folder with --access",
                        usual->string(), plant().value().string()));
    }
    const live::StateFolder named = state(use);
    if (client::read_addresses(named.root / client::addresses_file).gateways == access.addresses.gateways &&
        is_of_plant(access, named))
        return access;
    throw BadInput(
        fmt::format("PUNCTUAL_ACCESS is {}, which leads to other gateways than those of {}: unset it, or name the "
                    "client's folder with --access",
                    usual->string(), named.root.string()));
}

std::optional<Complex> LivePlantOptions::complex() const {
    // In the order in which they decide which plant is meant.
    for (const auto& folder : {plant(), access_, state_, takes_access_ ? usual_access_ : std::nullopt, usual_state_}) {
        if (folder) return is_complex(*folder) ? std::optional(read_complex(*folder)) : std::nullopt;
    }
    return std::nullopt;
}

std::vector<LiveArea> LivePlantOptions::areas() const {
    std::vector<LiveArea> found;
    for (const Area& area : complex().value_or(Complex{}).areas) {
        LivePlantOptions own = *this;
        own.area_ = area.name;
        own.choose_words(words());
        for (auto* folder : {&own.plant_, &own.state_, &own.access_, &own.usual_state_, &own.usual_access_}) {
            if (*folder) *folder = folder_of_area(**folder, area.name);
        }
        found.push_back({area.name, std::move(own)});
    }
    return found;
}

client::AreaAccess LiveArea::access(LivePlantOptions::Use use) const try {
    return {name, plant.access(use)};
} catch (const BadInput& error) {
    throw BadInput(fmt::format("area {}: {}", shown(name), error.what()));
}

std::vector<std::string_view> names_of_areas(const std::vector<LiveArea>& areas) {
    std::vector<std::string_view> names;
    names.reserve(areas.size());
    for (const LiveArea& area : areas) names.emplace_back(area.name);
    return names;
}

std::vector<client::AreaAccess> access_for(const std::vector<LiveArea>& areas, const std::vector<std::string>& names,
                                           LivePlantOptions::Use use) {
    std::set<std::optional<std::size_t>> named;
    for (const std::string& name : names) named.insert(split_name(names_of_areas(areas), name).area);
    std::vector<client::AreaAccess> found;
    std::vector<std::string> troubles;
    for (std::size_t place = 0; place < areas.size(); ++place) {
        if (!named.empty() && !named.contains(std::nullopt) && !named.contains(place)) continue;
        try {
            found.push_back(areas[place].access(use));
        } catch (const BadInput& error) {
            troubles.emplace_back(error.what());
            found.push_back({areas[place].name, {.credential = net::issue(net::make_authority(), {"nobody"})}});
        }
    }
    if (!found.empty() && troubles.size() == found.size()) throw BadInput(troubles.front());
    for (const std::string& trouble : troubles) fmt::print(stderr, "Warning: this goes on without {}\n", trouble);
    return found;
}

std::optional<net::Endpoint> endpoint_option(const std::string& option, const std::optional<std::string>& text) {
    if (!text) return std::nullopt;
    if (auto endpoint = net::parse_endpoint(*text)) return endpoint;
    throw BadInput(fmt::format("{}: {} is neither PORT nor HOST:PORT", option, shown(*text)));
}

}  // namespace punctual::cli
