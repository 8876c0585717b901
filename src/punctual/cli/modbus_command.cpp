#include <fmt/core.h>

#include "punctual/bridge/map_columns.hpp"
#include "punctual/bridge/map_file.hpp"
#include "punctual/bridge/modbus_bridge.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/refusal_news.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::cli {
namespace {

class ModbusCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare_alone(arguments);
        arguments
            .add("--listen", listen_, "Modbus has no authentication: any other host than loopback exposes the plant")
            .called("[HOST:]PORT");
        arguments.flag("--allow-writes", options_.allow_writes,
                       "Let clients command valves. State their word order too");
        arguments.add("--write-from", write_from_, "The addresses or networks that may write. Default: this machine")
            .called("ADDRESS[/BITS]");
        arguments.flag("--high-word-first", high_word_first_,
                       "A value's first register is its high word, as mbpoll -B has it. The default for reads");
        arguments.flag("--low-word-first", low_word_first_,
                       "A value's first register is its low word, as mbpoll without -B has it");
        arguments.add("--map-file", map_file_, "A register map of your own, as CSV, in place of the default one")
            .called("FILE");
        arguments.flag("--map", map_, "Print the register map as CSV, and serve nothing");
        arguments.footer("Example: mbpoll -p 1502 -0 -r 36 -t 3:float -B 127.0.0.1");
    }

    ExitStatus run() override {
        options_.word_order = stated_word_order();
        const net::Endpoint endpoint = endpoint_option("--listen", listen_).value();
        choose_writers(endpoint);
        using Use = LivePlantOptions::Use;
        const client::Access access = plant_.access(options_.allow_writes ? Use::commanding : Use::reading);
        net::Loop loop;
        if (map_) {
            client::ControllerClient plant(loop, access, {.role = ControllerRole::observer});
            plant.connect();
            fmt::print("{}", map_file_ ? bridge::map_text(bridge::read_map(*map_file_, plant.directory(), options_))
                                       : bridge::register_map(plant.directory()));
            return ExitStatus::ok;
        }
        if (options_.allow_writes) require_command_right(access);
        bridge::ModbusBridge server(loop, access, endpoint, options_, map_file_);
        const RefusalNews refusals(loop, server.plant());
        loop.stop_on_signals();
        const std::string served =
            map_file_ ? map_file_->string() : fmt::format("{} flows", server.plant().directory().flows.size());
        host::log_line(fmt::format("serving {} on {}, {}; Ctrl-C stops", served, to_string(endpoint),
                                   options_.allow_writes ? "with writes to valves" : "read-only"));
        loop.run();
        server.finish();
        return ExitStatus::ok;
    }

private:
    void choose_writers(const net::Endpoint& endpoint) {
        if (!options_.allow_writes && !write_from_.empty()) throw BadInput("--write-from needs --allow-writes");
        try {
            if (!write_from_.empty()) options_.writers = net::AddressRanges(write_from_);
        } catch (const std::invalid_argument& error) {
            throw BadInput(fmt::format("--write-from: {}", error.what()));
        }
        const bool is_local = endpoint.host == "localhost" || options_.writers.has(endpoint.host);
        if (options_.allow_writes && write_from_.empty() && !is_local) {
            throw BadInput(
                "beyond loopback, --allow-writes needs the masters' addresses, as in --write-from 10.0.0.7 "
                "10.0.1.0/24");
        }
    }

    [[nodiscard]] std::optional<bridge::WordOrder> stated_word_order() const {
        if (high_word_first_ && low_word_first_) throw BadInput("give --high-word-first or --low-word-first, not both");
        if (high_word_first_) return bridge::WordOrder::high_first;
        if (low_word_first_) return bridge::WordOrder::low_first;
        if (options_.allow_writes && !map_file_) {
            throw BadInput(
                "--allow-writes needs --high-word-first or --low-word-first, whichever your master uses: a value in "
                "the wrong order can shut a valve. To find out, read a known value from a read-only server");
        }
        return std::nullopt;
    }

    LivePlantOptions plant_;
    std::string listen_ = "1502";
    std::vector<std::string> write_from_;
    bridge::ModbusOptions options_;
    std::optional<std::filesystem::path> map_file_;
    bool map_ = false;
    bool high_word_first_ = false;
    bool low_word_first_ = false;
};

const Registration<ModbusCommand> modbus_command{"modbus", "Serve a running plant's flows as Modbus TCP registers"};

}  // namespace
}  // namespace punctual::cli
