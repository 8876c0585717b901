#include <fmt/format.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/complex_credential.hpp"
#include "punctual/cli/time_text.hpp"
#include "punctual/gateway/revocations.hpp"
#include "punctual/live/provisioning/certificates_end.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {
namespace {

/// A certificate with so many fits a TLS handshake.
constexpr std::size_t most_names = 200;

/// Throws BadInput for a name that is no flow's or loop's, since the client would silently lack what was meant.
void spell_as_listed(std::vector<std::string>& names, const Directory& lists) {
    NameIndex known;
    for (const FlowEntry& flow : lists.flows) {
        for (const std::string* name : {&flow.name, &flow.loop}) {
            if (!name->empty()) known.add(*name);
        }
    }
    for (std::string& name : names) {
        const std::optional<std::size_t> found = known.find(name);
        if (!found)
            throw BadInput(fmt::format("the plant has no loop or flow {}{}", shown(name), advice(name, known.names())));
        name = known.names()[*found];
    }
}

UtcTime end_at(const std::string& text) {
    const UtcTime now = net::utc_now();
    std::optional<UtcTime> end = parse_time(text, now);
    if (!end)
        throw BadInput(fmt::format("--until: {} is neither a UTC time such as 2027-03-01T18:00, nor a span such as 8h",
                                   shown(text)));
    // `parse_time` counts a span backwards.
    if (text.find('-') == std::string::npos) end = now + (now - *end);
    if (*end <= now) throw BadInput(fmt::format("--until: {} has passed", to_the_second(*end)));
    return std::chrono::ceil<std::chrono::seconds>(*end);
}

/// The one plant that runs may be one area of several, or not the one that is meant.
void refuse_namesakes(const live::StateFolder& running, const std::string& name) {
    for (const live::StateFolder& other : live::lasting_state_folders()) {
        if (other.root == running.root || !live::find_client(other, name)) continue;
        throw BadInput(fmt::format("{} has a client {}, and is not running: name the folder of a plant or a complex",
                                   other.root.string(), shown(name)));
    }
}

class CredentialCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "NAME",
                       "The client's name, which the history keeps with its commands. For a complex, then the areas in "
                       "which its rights hold. Default: all");
        arguments.flag("--command", permit_.may_command, "Let it command valves that no other controller has");
        arguments.flag("--take-over", permit_.may_take_over, "Let it command, and take valves from other controllers");
        arguments.flag("--configure", permit_.may_configure, "Let it change the lists of devices and flows");
        arguments.add("--only", permit_.only, "The loops and flows that it may read or command. Default: all")
            .called("NAME");
        arguments
            .add("--until", until_, "When it ends: a UTC time such as 2027-03-01T18:00, or a span such as 8h or 30d")
            .called("TIME");
        arguments.flag("--list", list_, "Print each client's name and rights");
        arguments.flag("--revoke", revoke_, "Turn this client away from now on");
        arguments.footer("Prints the client's folder. Copy it to the client's machine, and name it with --access.");
    }

    ExitStatus run() override {
        const auto words = plant_.words();
        const bool names_areas = words.size() > 1 && !list_ && !revoke_ && plant_.complex();
        if (words.size() != (list_ ? 0 : 1) && !names_areas)
            throw BadInput("give one name or --list: punctual credential [PLANT] NAME");
        if ((revoke_ || list_) && (permit_ != Permit{} || until_ || (revoke_ && list_)))
            throw BadInput("--revoke and --list take no other option. To change a client's rights, issue another");
        if (until_) permit_.until = end_at(*until_);
        if (!plant_.complex()) return run_on(plant_);
        if (!revoke_ && !list_) return issue_for_complex(plant_, permit_, checked);
        const std::vector<LiveArea> areas = plant_.areas();
        is_known_elsewhere_ = revoke_ && has_client(areas, words.front());
        SideBySide task = on_each(areas, [this](const LiveArea& area) { return run_on(area.plant); });
        task.on_output = [&](std::size_t area, std::string_view text) {
            fmt::print("Area {}\n{}", areas[area].name, text);
        };
        const ExitStatus status = task.run();
        if (!revoke_ || status != ExitStatus::ok) return status;
        const std::vector<std::string> others = other_areas_of_client(plant_, words.front());
        if (others.empty()) return status;
        fmt::print(stderr,
                   "Not revoked in {}, where it was issued too, and which this complex.toml does not list. Unless that "
                   "is gone for good, revoke it there: name the area's folder.\n",
                   fmt::join(others, ", "));
        return ExitStatus::broken;
    }

private:
    [[nodiscard]] ExitStatus run_on(const LivePlantOptions& plant) const {
        const live::StateFolder state = plant.state();
        live::require_provisioned(state);
        if (list_) return list(state);
        const std::string name = plant.words().front();
        if (revoke_ && !plant.is_named()) refuse_namesakes(state, name);
        if (revoke_) return revoke(state, name);
        fmt::print("{}\n", live::issue_client(state, name, checked(permit_, state)).string());
        if (live::life_of_new_certificate(state) <= 0s) {
            fmt::print(stderr,
                       "Its certificate has expired, like all that this state folder knows of. Run `punctual renew "
                       "certificates` while the gateways run.\n");
        }
        return ExitStatus::ok;
    }

    static Permit checked(Permit permit, const live::StateFolder& state) {
        permit.may_command |= permit.may_take_over;
        if (permit.may_configure && !permit.only.empty())
            throw BadInput("--configure can't go with --only: a change of the lists can move any flow into a loop");
        if (permit.only.size() > most_names)
            throw BadInput(fmt::format("--only takes {} names at most: name loops, not flows", most_names));
        if (!permit.only.empty()) spell_as_listed(permit.only, live::known_numbering(state).directory);
        return permit;
    }

    static ExitStatus list(const live::StateFolder& state) {
        live::learn_revoked(state);
        const std::set<std::string> revoked = live::revoked_clients(state);
        for (const auto& folder : std::set<live::Path>(std::filesystem::directory_iterator(state.clients()), {})) {
            if (!exists(folder / client::credential_file)) continue;
            const net::Identity holder = net::identity_of(client::read_access(folder).credential);
            fmt::print("{}: {}\n", holder.name,
                       revoked.contains(revoked_name(holder.name)) ? "revoked" : to_text(holder.permit()));
        }
        return ExitStatus::ok;
    }

    [[nodiscard]] ExitStatus revoke(const live::StateFolder& state, const std::string& name) const {
        live::Confirmations gateways;
        const bool known = live::revoke_client(state, name, [&] {
            live::keep_revoked_copy(state);
            gateways = live::spread_revoked(state);
        });
        if (const auto original = live::find_original(state)) {
            fmt::print(stderr,
                       "This counts in {} too. If it is a rehearsal, make the empty file {}, and take the name out "
                       "of {} now.\n",
                       original->root.string(), (state.root / live::drill_file).string(),
                       live::outside_copy(state, "revoked", ".txt").value().string());
        }
        if (!gateways.by_majority) {
            fmt::print(
                stderr,
                "Not yet revoked: it takes a majority of the gateways, and {} did not confirm it. Run this again "
                "when they answer, or copy {} into their folders.\n",
                fmt::join(gateways.silent, ", "), (state.root / live::revoked_file).string());
            return ExitStatus::broken;
        }
        fmt::print("Revoked{}.\n", live::is_drill(state) ? " in this drill, and not in the real plant" : "");
        for (const std::string& gateway : gateways.silent) {
            fmt::print("{} has not confirmed it. If it runs cut off, it still obeys a commander that is connected.\n",
                       gateway);
        }
        if (known || is_known_elsewhere_) return ExitStatus::ok;
        fmt::print(stderr, "But {} has no client of that name: check its spelling.\n", state.clients().string());
        return ExitStatus::broken;
    }

    LivePlantOptions plant_;
    Permit permit_;
    std::optional<std::string> until_;
    bool list_ = false;
    bool revoke_ = false;
    bool is_known_elsewhere_ = false;  ///< Another area of the complex has the client, so its name is no slip.
};

const Registration<CredentialCommand> credential_command{"credential", "Issue or revoke a client's credential"};

}  // namespace
}  // namespace punctual::cli
