#include "punctual/live/provisioning/state_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "punctual/air/mixing.hpp"
#include "punctual/host/boot_counter_file.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view lock_file = "running.lock";
constexpr std::string_view plant_id_file = "plant.id";
constexpr std::string_view temporary_mark = ".run-";

Path required_state_home() {
    if (const auto home = state_home()) return *home;
    throw BadInput("neither HOME nor XDG_STATE_HOME is set: name a folder with --state");
}

/// Absent for a folder that has no lock file (yet).
std::optional<bool> is_running(const Path& folder) {
    const net::Descriptor file(open((folder / lock_file).c_str(), O_RDONLY | O_CLOEXEC));
    struct flock lock = net::whole_file();
    if (fcntl(file.number(), F_OFD_GETLK, &lock) != 0) return std::nullopt;
    return lock.l_type != F_UNLCK;
}

bool is_temporary(const Path& folder) { return folder.extension().string().starts_with(temporary_mark); }

std::vector<Path> state_folders() {
    std::error_code none_yet;
    return {fs::directory_iterator(required_state_home(), none_yet), {}};
}

/// A run replaces and removes what is in these, so they must be of its own making.
void refuse_others_files(const StateFolder& state) {
    if (fs::exists(state.root / lock_file) || fs::exists(state.plant_key())) return;
    for (const Path& folder : {state.scratch(), state.air(), state.devices(), state.gateways(), state.clients()}) {
        if (!fs::exists(folder)) continue;
        throw BadInput(
            fmt::format("{} is not part of a plant's state, and would be overwritten: name another folder "
                        "with --state",
                        folder.string()));
    }
}

/// The same in every backup of the state folder, wherever that is.
std::string plant_id(const StateFolder& state) {
    if (fs::exists(state.root / plant_id_file)) return net::read_file(state.root / plant_id_file);
    return fmt::format("{:016x}", mix(0, net::read_file(state.authority())));
}

bool is_abandoned(const Path& folder) {
    std::error_code gone;
    const auto age = fs::file_time_type::clock::now() - fs::last_write_time(folder / lock_file, gone);
    // A run makes its lock file a moment before it locks it.
    return is_temporary(folder) && is_running(folder) == false && !gone && age > 10s;
}

}  // namespace

std::optional<Path> state_home() {
    // NOLINTBEGIN(concurrency-mt-unsafe): nothing here changes the environment.
    if (const char* home = std::getenv("XDG_STATE_HOME"); home != nullptr && *home == '/')
        return Path(home) / "punctual";
    if (const char* home = std::getenv("HOME"); home != nullptr) return Path(home) / ".local/state/punctual";
    // NOLINTEND(concurrency-mt-unsafe)
    return std::nullopt;
}

std::optional<Path> outside_copy(const StateFolder& state, std::string_view kind, std::string_view extension) {
    const std::optional<Path> home = state_home();
    if (!home || is_temporary(state.root)) return std::nullopt;
    return *home / kind / plant_id(state).append(extension);
}

bool runs_from(const StateFolder& state, Address device) {
    const Path counter = host::boot_counter_path(state.devices(), device);
    return fs::exists(counter) && !net::try_lock(net::open_file(counter, O_RDONLY));
}

void keep_plant_id(const StateFolder& state) { net::write_private_file(state.root / plant_id_file, plant_id(state)); }

net::Descriptor lock_for_change(const StateFolder& state) {
    net::Descriptor file = net::open_file(state.root / "apply.lock", O_RDWR | O_CREAT);
    if (!net::try_lock(file))
        throw BadInput(
            "another `punctual apply` is changing this plant, or a `renew`, `backup` or `restore` is at work");
    return file;
}

StateFolder usual_state_folder(const Path& plant_folder) {
    std::error_code error;
    const Path plant = fs::canonical(plant_folder, error);
    if (error) throw BadInput(fmt::format("{}: {}", plant_folder.string(), error.message()));
    return {required_state_home() / fmt::format("{}-{:08x}", plant.filename().string(), mix(0, plant.native()) >> 32)};
}

std::optional<StateFolder> find_state_folder(const std::optional<Path>& plant_folder) {
    const Path usual = plant_folder ? usual_state_folder(*plant_folder).root : Path();
    std::vector<std::string> running;
    for (const Path& folder : state_folders()) {
        if (!plant_folder && is_drill({folder})) continue;
        if (folder.native().starts_with(usual.native()) && is_running(folder) == true) running.push_back(folder);
    }
    if (running.size() == 1) return StateFolder{running.front()};
    if (fs::exists(usual) && (running.empty() || is_running(usual) == true)) return StateFolder{usual};
    if (running.empty()) return std::nullopt;
    throw BadInput(fmt::format(
        "several plants are running; name the folder of a plant or a complex, or choose one with\n  --state {}",
        fmt::join(running, "\n  --state ")));
}

std::optional<StateFolder> running_drill() {
    for (const Path& folder : state_folders()) {
        if (is_drill({folder}) && is_running(folder) == true) return StateFolder{folder};
    }
    return std::nullopt;
}

std::vector<StateFolder> lasting_state_folders() {
    std::vector<StateFolder> found;
    for (const Path& folder : state_folders()) {
        std::error_code unreadable;
        if (exists(folder / numbering_file, unreadable) && !is_temporary(folder) && !is_drill({folder}))
            found.push_back({folder});
    }
    return found;
}

bool is_running(const StateFolder& state) { return is_running(state.root) == true; }

bool has_state_here(const Path& plant_folder) {
    if (!state_home()) return false;
    const Path usual = usual_state_folder(plant_folder).root;
    return fs::exists(usual) || std::ranges::any_of(state_folders(), [&](const Path& folder) {
               return folder.native().starts_with(usual.native()) && is_running(folder) == true;
           });
}

StateLease::StateLease(const StateFolder& folder, bool temporary)
    : folder_{fs::absolute(folder.root)}, temporary_(temporary) {
    try {
        refuse_others_files(folder_);
        net::make_private_folder(folder_.root);
        lock_ = net::open_file(folder_.root / lock_file, O_RDWR | O_CREAT);
    } catch (const std::system_error& error) {
        throw BadInput(
            fmt::format("cannot keep the plant's state in {}; name another folder with --state", error.what()));
    }
    if (struct flock lock = net::whole_file(); fcntl(lock_.number(), F_OFD_SETLK, &lock) != 0) {
        throw BadInput(
            fmt::format("this plant is running already, with its state in {}; a second one needs a folder of "
                        "its own, named with --state",
                        folder_.root.string()));
    }
}

StateLease StateLease::temporary(const Path& plant_folder) {
    for (const Path& folder : state_folders()) {
        std::error_code another_run_was_first;
        if (is_abandoned(folder)) fs::remove_all(folder, another_run_was_first);
    }
    const Path usual = usual_state_folder(plant_folder).root;
    return {{fmt::format("{}{}{:08x}", usual.string(), temporary_mark, host::random_value<std::uint32_t>())}, true};
}

StateLease::~StateLease() {
    std::error_code ignored;
    if (temporary_) fs::remove_all(folder_.root, ignored);
}

}  // namespace punctual::live
