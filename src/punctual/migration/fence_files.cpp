#include "punctual/migration/fence_files.hpp"

#include <fmt/core.h>

#include <charconv>

#include "punctual/net/files.hpp"

namespace punctual::host {

std::filesystem::path fence_path(std::filesystem::path counter, FlowId flow) {
    return counter.replace_extension(fmt::format(".{}.fence", number(flow)));
}

Serial read_fence_file(const std::filesystem::path& path) {
    constexpr std::string_view heading = "punctual fence 1: ";
    const std::string text = std::filesystem::exists(path) ? net::read_file(path) : "";
    if (text.find_first_not_of('\0') == std::string::npos) return 0;
    Serial serial = 0;
    if (text.starts_with(heading)) std::from_chars(text.data() + heading.size(), text.data() + text.size(), serial);
    if (text == fmt::format("{}{:020}\n", heading, serial) || text == fmt::format("{}{}\n", heading, serial))
        return serial;
    throw std::runtime_error(fmt::format(
        "{} is damaged: stop every controller but the one that is to have this valve, and delete it", path.string()));
}

}  // namespace punctual::host
