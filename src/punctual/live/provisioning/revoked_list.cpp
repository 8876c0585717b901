#include "punctual/live/provisioning/revoked_list.hpp"

#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "punctual/gateway/revocations.hpp"
#include "punctual/live/provisioning/outside_records.hpp"
#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t most_bytes = 1 << 20;

/// Windows PowerShell writes UTF-16, and so does Notepad's "Unicode".
std::string as_utf8(std::string text) {
    const bool low_first = text.starts_with("\xff\xfe");
    if (low_first || text.starts_with("\xfe\xff")) {
        std::u16string units;
        for (std::size_t at = 0; at + 1 < text.size(); at += 2) {
            const auto byte = [&](std::size_t place) { return static_cast<unsigned char>(text[at + place]); };
            units.push_back(static_cast<char16_t>(low_first ? byte(1) << 8 | byte(0) : byte(0) << 8 | byte(1)));
        }
        text = boost::locale::conv::utf_to_utf<char>(units);
    }
    drop_byte_order_mark(text);
    return text;
}

std::string text_of(const Path& file) {
    std::string text;
    try {
        if (!exists(symlink_status(file))) return {};
        if (file_size(file) > most_bytes) throw BadInput(fmt::format("{} is larger than 1 MiB", file.string()));
        text = as_utf8(net::read_file(file));
    } catch (const std::system_error& error) {
        throw BadInput(fmt::format("{} cannot be read: {}", file.string(), error.code().message()));
    }
    if (text.find('\0') != std::string::npos || boost::locale::conv::utf_to_utf<char>(text) != text) {
        throw BadInput(fmt::format("{} is not all UTF-8 text: save it as UTF-8", file.string()));
    }
    return text;
}

/// A no-break space may be the name's own, or an editor's.
void add_name(std::set<std::string>& names, std::string name) {
    names.insert(revoked_name(name));
    boost::replace_all(name, "\u00a0", " ");
    names.insert(revoked_name(name));
}

/// A name may itself hold a comma, a quote or a #, so each line counts whole as well as in its parts.
std::set<std::string> names_in(const std::string& text) {
    std::set<std::string> names;
    std::vector<std::string> lines;
    for (std::string& line : boost::split(lines, text, boost::is_any_of("\r\n"))) {
        names.insert(revoked_name(line));
        std::string part;
        bool quoted = false;
        for (std::size_t at = 0; at < line.size() && (quoted || line[at] != '#'); ++at) {
            if (quoted && line.compare(at, 2, "\"\"") == 0) {
                part += line[at++];
            } else if (line[at] == '"' && (quoted || revoked_name(part).empty())) {
                quoted = !quoted;
            } else if (!quoted && boost::is_any_of(",;\t")(line[at])) {
                add_name(names, std::exchange(part, {}));
            } else {
                part += line[at];
            }
        }
        add_name(names, part);
    }
    std::erase_if(names, [](const std::string& name) { return name.empty() || name.size() > limits::name_bytes; });
    return names;
}

std::set<std::string> names_in_gateways_files(const StateFolder& state) {
    std::set<std::string> names;
    std::error_code none_yet;
    for (const Path& gateway : fs::directory_iterator(state.gateways(), none_yet)) {
        try {
            names.merge(read_revoked(gateway / revoked_file));
        } catch (const BadInput&) {
            continue;  // That gateway says what is wrong with its list.
        }
    }
    return names;
}

bool add_to_copy(const StateFolder& state, bool tells_of_failure, const auto& find_names) try {
    const auto copy = record_to_write(state, "revoked", ".txt");
    const std::set<std::string> names = find_names();
    if (!copy || names.empty()) return true;
    net::make_private_folder(copy->parent_path());
    add_revoked(*copy, names);
    return true;
} catch (const std::runtime_error& error) {
    if (tells_of_failure) {
        fmt::print(stderr, "No copy of the revoked names is kept outside the state folder, so back that up again: {}\n",
                   error.what());
    }
    return false;
}

}  // namespace

std::set<std::string> read_revoked(const Path& file) { return names_in(text_of(file)); }

void add_revoked(const Path& file, const std::set<std::string>& names) {
    // The file itself is replaced, so its folder is what two revocations at once can both lock.
    const net::Descriptor folder = net::open_file(absolute(file).parent_path(), O_RDONLY | O_DIRECTORY);
    net::require_success(flock(folder.number(), LOCK_EX) == 0, file.native());
    const std::string before = text_of(file);
    const std::set<std::string> listed = names_in(before);
    std::string lines;
    for (const std::string& name : names) {
        if (listed.contains(name)) continue;
        const bool plain = name.find_first_of(",;#\"") == std::string::npos;
        lines += (plain ? name : '"' + boost::replace_all_copy(name, "\"", "\"\"") + '"') + '\n';
    }
    if (lines.empty()) return;
    net::write_private_file(file, before + (before.empty() || before.ends_with('\n') ? "" : "\n") + lines);
    // It holds no secret, and a copy that root makes must be one that the gateway's user can read.
    permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
}

std::set<std::string> revoked_clients(const StateFolder& state) {
    std::set<std::string> names = read_revoked(state.root / revoked_file);
    if (const auto copy = record_to_read(state, "revoked", ".txt")) names.merge(read_revoked(*copy));
    names.merge(names_in_gateways_files(state));
    return names;
}

void keep_revoked_copy(const StateFolder& state) {
    add_to_copy(state, true, [&] { return revoked_clients(state); });
}

bool follow_revoked_files(const StateFolder& state, bool tells_of_failure) {
    return add_to_copy(state, tells_of_failure, [&] {
        std::set<std::string> names = names_in_gateways_files(state);
        // A command has copied these, and the operator may have taken a rehearsal's out again.
        for (const std::string& name : read_revoked(state.root / revoked_file)) names.erase(name);
        return names;
    });
}

}  // namespace punctual::live
