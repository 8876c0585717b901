#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/plant/plant.hpp"

// The server is in Python, under python/punctual/opcua. This finds the plant, and hands over to it.
namespace punctual::cli {
namespace {

namespace fs = std::filesystem;

/// The package comes last on the path. Its folder may have Debian's other packages, which are older than asyncua needs.
constexpr const char* opcua_program = R"(
import sys
sys.path.append(sys.argv[1])
try:
    from punctual.opcua import main
except ImportError as error:
    print(f"punctual: {sys.executable} can't load the module in {sys.argv[1]}, which may be for another version of "
          f"Python: {error}", file=sys.stderr)
    sys.exit(3)
sys.exit(main(sys.argv[2]))
)";

/// That of the Python package which was built or installed with this program.
fs::path package_folder() {
    const fs::path prefix = fs::canonical("/proc/self/exe").parent_path().parent_path();
    return prefix / (exists(prefix / "python/punctual") ? "python" : "lib/python3/dist-packages");
}

std::string usual_python() {
    const char* named = std::getenv("PUNCTUAL_PYTHON");  // NOLINT(concurrency-mt-unsafe): there is one thread.
    return named != nullptr && *named != '\0' ? named : "python3";
}

class OpcUaCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare_alone(arguments);
        arguments.add("--listen", listen_, "Where to serve").called("[HOST:]PORT");
        arguments
            .add("--folder", folder_,
                 "For its own certificate and its callers'. Default: opcua/ in the client's folder")
            .called("DIR");
        arguments.flag("--open-reads", open_reads_, "Let anyone read, also without signing or encryption");
        arguments.add("--python", python_, "A Python that has asyncua. Default: $PUNCTUAL_PYTHON").called("PROGRAM");
    }

    ExitStatus run() override {
        const net::Endpoint endpoint = endpoint_option("--listen", listen_).value();
        const fs::path access = client_folder();
        const std::string settings =
            nlohmann::json{{"access", access},          {"folder", folder_.value_or(access / "opcua")},
                           {"host", endpoint.host},     {"port", endpoint.port},
                           {"open_reads", open_reads_}, {"version", PUNCTUAL_VERSION}}
                .dump();
        // -P keeps the working folder off the path.
        execlp(python_.c_str(), python_.c_str(), "-P", "-c", opcua_program, package_folder().c_str(), settings.c_str(),
               nullptr);
        throw BadInput(fmt::format("--python: {}: {}", python_, std::generic_category().message(errno)));
    }

private:
    [[nodiscard]] fs::path client_folder() const {
        const std::vector<LiveArea> areas = plant_.areas();
        const client::Access access = (areas.empty() ? plant_ : areas[0].plant).access(LivePlantOptions::Use::reading);
        fs::path folder = access.credential.file->path().parent_path();
        if (areas.empty()) return folder;
        if (!is_complex(folder.parent_path()))
            throw BadInput("for a complex, give --access a folder from `punctual credential COMPLEX NAME`");
        return folder.parent_path();
    }

    LivePlantOptions plant_;
    std::string listen_ = "4840";
    std::optional<fs::path> folder_;
    std::string python_ = usual_python();
    bool open_reads_ = false;
};

const Registration<OpcUaCommand> opcua_command{"opcua", "Serve a running plant's flows and history over OPC UA"};

}  // namespace
}  // namespace punctual::cli
