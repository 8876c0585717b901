#include "punctual/live/provisioning/complex_folder.hpp"

#include <fmt/format.h>

#include "punctual/plant/words.hpp"

namespace punctual::live {

void list_areas(const Path& folder, const Complex& complex) {
    if (exists(folder / numbering_file) || exists(folder / "plant.toml")) {
        throw BadInput(
            fmt::format("{} belongs to one plant, and a complex needs a folder of its own", folder.string()));
    }
    std::vector<std::string_view> added = complex.area_names();
    std::string text = complex_text(complex.name, added);
    if (is_complex(folder)) {
        const Complex listed = read_complex(folder);
        NameIndex names;
        for (const Area& area : listed.areas) names.add(area.name);
        std::erase_if(added, [&](std::string_view name) { return names.find(name).has_value(); });
        if (added.empty()) return;
        text = net::read_file(folder / complex_file);
        text += (text.ends_with('\n') ? "" : "\n") + area_lines(added);
    }
    net::make_private_folder(folder);
    net::write_private_file(folder / complex_file, text);
}

}  // namespace punctual::live
