#include "punctual/client/unsent_file.hpp"

#include <fmt/core.h>

#include "punctual/client/plant_tag.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/net/credential_file.hpp"

namespace punctual::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view extension = ".unsent";

struct Unsent {
    static constexpr std::string_view heading = "punctual unsent rows 1\n";
    PlantTag plant;
    UnsentFile::Rows rows;
    static auto fields(auto& self) { return std::tie(self.plant, self.rows); }
};

}  // namespace

UnsentFile::UnsentFile(const Access& access, bool writes_history) : credential_(access.credential) {
    if (!writes_history || !access.credential.file) return;
    path_ = absolute(access.credential.file->path()).parent_path() /
            fmt::format("{:016x}{}", host::random_value<std::uint64_t>(), extension);
}

UnsentFile::Rows UnsentFile::take_over() {
    Rows rows;
    std::error_code failure;
    for (fs::directory_iterator file(path_.parent_path(), failure), end; file != end; file.increment(failure)) {
        if (file->path().extension() != extension) continue;
        try {
            Unsent theirs = host::read_setup<Unsent>(*file);
            if (!theirs.plant.matches(PlantTag::of(credential_))) continue;
            std::ranges::move(theirs.rows, std::back_inserter(rows));
            taken_over_.push_back(*file);
        } catch (const std::runtime_error&) {
            continue;  // Another run has just taken it over, or a later one may be able to read it.
        }
    }
    return rows;
}

void UnsentFile::keep(const Rows& unsent) {
    if (path_.empty() || !write_.is_done() || (unsent == last_ && taken_over_.empty())) return;
    last_ = unsent;
    write_.start([path = path_, plant = PlantTag::of(credential_), unsent, earlier = std::exchange(taken_over_, {})] {
        if (unsent.empty()) {
            fs::remove(path);
        } else {
            net::write_private_file(path, host::setup_text(Unsent{plant, unsent}));
        }
        for (const fs::path& file : earlier) fs::remove(file);
    });
}

void UnsentFile::finish(const Rows& unsent) {
    if (!write_.is_done(BackgroundWrite::exit_patience)) return;
    keep(unsent);
    write_.is_done(BackgroundWrite::exit_patience);
}

}  // namespace punctual::client
