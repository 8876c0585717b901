#include "punctual/cli/complex_credential.hpp"

#include <fmt/format.h>

#include "punctual/gateway/revocations.hpp"
#include "punctual/live/provisioning/complex_folder.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {
namespace {

struct AreaGrant {
    std::string area;
    live::StateFolder state;
    Permit permit;
};

void in_area(const std::string& area, const std::function<void()>& work) try { work(); } catch (const BadInput& error) {
    throw BadInput(fmt::format("area {}: {}", shown(area), error.what()));
}

/// Leaves out the areas that have none of the names. One of those must not be where the client was to have rights, nor
/// have the client already, or the user would think it narrower or wider than it is.
void share_out(const std::string& client, const std::vector<std::string>& only, const std::set<std::size_t>& named,
               std::vector<AreaGrant>& grants) {
    std::deque<Directory> directories;
    std::vector<client::AreaLists> lists;
    for (AreaGrant& grant : grants) {
        grant.permit.only.clear();
        lists.push_back({grant.area, &directories.emplace_back(live::known_numbering(grant.state).directory)});
    }
    for (const std::string& name : only) {
        for (auto& [area, bare] : locate_all(lists, name)) grants[area].permit.only.push_back(std::move(bare));
    }
    for (std::size_t place = 0; place < grants.size(); ++place) {
        const AreaGrant& grant = grants[place];
        if (!grant.permit.only.empty()) continue;
        if (named.contains(place))
            throw BadInput(
                fmt::format("--only names nothing in {}, where the client was to have its rights", shown(grant.area)));
        if (live::find_client(grant.state, client))
            throw BadInput(
                fmt::format("that client exists already in {}, where --only would give it nothing: issue another, and "
                            "revoke this one",
                            shown(grant.area)));
    }
    std::erase_if(grants, [](const AreaGrant& grant) { return grant.permit.only.empty(); });
}

std::vector<AreaGrant> grants_of(const std::vector<LiveArea>& areas, std::span<const std::string> words,
                                 const Permit& permit) {
    const std::span with_rights = words.subspan(1);
    // Otherwise a forgotten name would make a client that has those rights everywhere.
    if (split_name(names_of_areas(areas), words.front() + ':').area)
        throw BadInput(fmt::format("{} is an area: give the client's name first", shown(words.front())));
    const Permit reader{.only = permit.only};
    if (!with_rights.empty() && permit == reader)
        throw BadInput("areas after the client's name are where its rights hold: give a right, such as --command");
    std::vector<AreaGrant> grants;
    for (const LiveArea& area : areas) {
        in_area(area.name, [&] {
            grants.push_back({area.name, area.plant.state(), with_rights.empty() ? permit : reader});
            live::require_provisioned(grants.back().state);
        });
    }
    std::set<std::size_t> named;
    for (const std::string& name : with_rights) named.insert(area_named(names_of_areas(areas), name));
    for (const std::size_t place : named) grants[place].permit = permit;
    if (!permit.only.empty()) share_out(words.front(), permit.only, named, grants);
    return grants;
}

void require_same_rights(const live::Path& folder, const Permit& wanted) {
    Permit held = net::identity_of(client::read_access(folder).credential).permit();
    if (held == wanted) return;
    std::string text =
        fmt::format("that client exists already, in {}, with other rights: {}", folder.string(), to_text(held));
    // A span ends later each time that it is given.
    if (const auto end = std::exchange(held.until, wanted.until); end && held == wanted)
        text +=
            fmt::format(". To keep that end, give --until {}. For another, issue another name", to_the_second(*end));
    throw BadInput(text);
}

/// The complex's own state folder, which has its clients' folders.
live::StateFolder top_of(const LivePlantOptions& options) {
    const auto named = options.named_state();
    return named ? live::StateFolder{*named} : live::usual_state_folder(options.plant().value());
}

live::Path gather(const LivePlantOptions& options, const std::string& name, const std::vector<AreaGrant>& grants) {
    const live::Path folder = top_of(options).client(name);
    std::vector<std::string_view> areas;
    for (const AreaGrant& grant : grants) {
        const live::Path own = live::find_client(grant.state, name).value();
        const live::Path copy = folder / areas.emplace_back(grant.area);
        net::make_private_folder(copy);
        for (const std::string_view file : {client::drill_file, client::addresses_file, client::credential_file}) {
            exists(own / file) ? net::write_private_file(copy / file, net::read_file(own / file))
                               : void(remove(copy / file));
        }
    }
    net::write_private_file(folder / complex_file, complex_text(options.complex().value().name, areas));
    return folder;
}

}  // namespace

ExitStatus issue_for_complex(const LivePlantOptions& complex, const Permit& permit, const PermitCheck& check) {
    const std::vector<std::string> words = complex.words();
    const std::string& name = words.front();
    std::vector<AreaGrant> grants = grants_of(complex.areas(), words, permit);
    SideBySide task{.work = [&](std::size_t area) {
        const AreaGrant& grant = grants[area];
        if (!live::find_client(grant.state, name)) live::issue_client(grant.state, name, grant.permit);
        return ExitStatus::ok;
    }};
    // Nothing is issued unless every area would take it.
    for (AreaGrant& grant : grants) {
        in_area(grant.area, [&] {
            grant.permit = check(grant.permit, grant.state);
            live::require_usable_name(grant.state, name);
            if (const auto folder = live::find_client(grant.state, name)) require_same_rights(*folder, grant.permit);
        });
        task.areas.push_back(grant.area);
    }
    // An area that was started by itself is not listed there yet, and a revocation may go by that list.
    if (const auto state = complex.named_state()) live::list_areas(*state, complex.complex().value());
    const ExitStatus status = task.run();
    if (status == ExitStatus::ok) fmt::print("{}\n", gather(complex, name, grants).string());
    return status;
}

std::vector<std::string> other_areas_of_client(const LivePlantOptions& complex, const std::string& name) {
    std::vector<std::string> others;
    const live::StateFolder top = top_of(complex);
    const std::vector<LiveArea> areas = complex.areas();
    std::error_code none;
    for (const live::Path& client : std::filesystem::directory_iterator(top.clients(), none)) {
        if (revoked_name(client.filename()) != revoked_name(name)) continue;
        for (const live::Path& folder : std::filesystem::directory_iterator(client, none)) {
            const live::Path file = folder / client::credential_file;
            const auto is_its_plant = [&](const LiveArea& area) {
                return area.name == folder.filename() || live::has_issued(area.plant.state(), {net::read_file(file)});
            };
            if (exists(file) && std::ranges::none_of(areas, is_its_plant)) others.push_back(folder.filename());
        }
    }
    return others;
}

bool has_client(const std::vector<LiveArea>& areas, const std::string& name) {
    return std::ranges::any_of(areas, [&](const LiveArea& area) {
        try {
            return live::find_client(area.plant.state(), name).has_value();
        } catch (const BadInput&) {
            return false;  // That area's own process says why.
        }
    });
}

}  // namespace punctual::cli
