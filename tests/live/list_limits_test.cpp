// Whatever `check` accepts is written, sent and read back the same.
#include <fmt/format.h>

#include "plant/plant_folder.hpp"
#include "punctual/client/device_setup.hpp"
#include "punctual/core/random.hpp"
#include "punctual/gateway/stored_format.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provisioning/gateway_setup.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/sites.hpp"
#include "punctual/wire/administration.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual::live {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class AcceptedLists : public PlantFolder {
protected:
    /// As `check` does. Nothing if it refuses the files.
    [[nodiscard]] std::optional<Numbering> checked() const {
        try {
            return renumber(load_plant(folder).directory, {});
        } catch (const BadInput&) {
            return std::nullopt;
        }
    }

    template <class Protocol, class Message>
    static bool arrives(const Message& message) {
        Buffer bytes;
        const auto decoded = decode_message<Protocol>(encode_message<Protocol>(bytes, message));
        return bytes.size() <= max_wire_message_bytes && decoded &&
               std::get<Message>(*decoded).directory == message.directory;
    }

    void expect_to_travel(const Numbering& numbering) const {
        const Directory& lists = numbering.directory;
        EXPECT_TRUE(arrives<wire::ToController>(wire::DirectoryUpdate{lists}));
        EXPECT_TRUE(arrives<wire::ToPeer>(wire::DirectoryUpdate{lists}));
        EXPECT_TRUE(arrives<wire::ToAdministrator>(wire::Lists{lists, std::vector(1000, std::string(64, 'r'))}));
        EXPECT_TRUE(from_note<Directory>(to_note(lists)) == lists);
        write("setup", host::setup_text(GatewaySetup{.directory = lists}));
        EXPECT_TRUE(host::read_setup<GatewaySetup>(folder / "setup").directory == lists);
        write("numbering", to_text(numbering));
        EXPECT_TRUE(load_numbering(folder / "numbering") == numbering);
    }

    /// A device and a loop for each flow.
    void write_rows(std::size_t flows, std::size_t name_bytes, const std::string& values,
                    const std::string& description) const {
        std::string device_rows = "device,role,x_m,y_m\nGW-1,gateway,0,0\nGW-2,gateway,1,0\n";
        std::string flow_rows = "flow,device,loop,direction,period_ms,deadline_ms,q,values,description\n";
        for (std::size_t row = 0; row < flows; ++row) {
            const std::string name = fmt::format("{:n>{}}", row, name_bytes);
            device_rows += name + ",sensor,0,1\n";
            flow_rows += fmt::format("{0},{0},{0},up,1000,500,0.9,{1},{2}\n", name, values, description);
        }
        write("devices.csv", device_rows);
        write("flows.csv", flow_rows);
    }

    /// Cuts the files' lists to the longest that the rules allow, to within a hundredth.
    [[nodiscard]] Numbering longest_allowed() const {
        const Directory all = load_plant(folder).directory;
        Numbering longest;
        for (std::size_t fits = all.flows.size() / 2, step = fits / 2; step > all.flows.size() / 200; step /= 2) {
            Directory lists = all;
            lists.flows.resize(fits + step);
            lists.instruments.listed.resize(fits + step);
            if (mistakes_of([&] { longest = renumber(lists, {}); }).empty()) fits += step;
        }
        return longest;
    }

    static std::string switches(std::string_view letters) {
        return fmt::format("{}:bool", fmt::join(letters, ":bool "));
    }
};

TEST_F(AcceptedLists, KeepTheirNamesInEveryFile) {
    std::vector<std::string> letters{"\u00b0", "\u0085", "\u2028", "\u4e2d", "\U0001f600", "a", "7"};
    for (char letter = ' '; letter <= '~'; ++letter) {
        if (std::isalnum(letter) == 0) letters.emplace_back(letter == '"' ? 2 : 1, letter);
    }
    Random random(1);
    std::size_t accepted = 0;
    for (std::size_t draw = 0; draw < 2 * letters.size(); ++draw) {
        // Each letter by itself, and then among others.
        std::string odd = letters[draw % letters.size()];
        for (int more = draw < letters.size() ? 0 : 3; more > 0; --more) odd += letters[random.bits() % letters.size()];
        SCOPED_TRACE(odd);
        write("devices.csv",
              fmt::format("device,role,x_m,y_m\nGW-1,gateway,0,0\n\"O{0}N\",gateway,1,0\n\"P{0}T\",sensor,0,1\n", odd));
        write("flows.csv", fmt::format("flow,device,direction,period_ms,deadline_ms,q,loop,units,description\n"
                                       "\"F{0}V\",\"P{0}T\",up,1000,500,0.9,\"L{0}C\",\"u{0}\",\"d{0}\"\n",
                                       odd));
        if (!checked()) continue;
        ++accepted;
        Plant plant = load_plant(folder);
        const std::string gateway = plant.directory.devices[1].name;
        const client::Addresses addresses{net::Endpoint{.port = 1}, {{"GW-1", {.port = 2}}, {gateway, {.port = 3}}}};
        const ScratchFolder root;
        const StateFolder state{root.path()};
        provision(state, plant, addresses);
        EXPECT_EQ(client::read_addresses(state.root / client::addresses_file).gateways, addresses.gateways);
        EXPECT_EQ(net::identity_of(client::read_access(state.gateway(gateway)).credential).name, gateway);
        EXPECT_EQ(client::read_device_setup(state.device(plant.directory.devices[2].name)).flows,
                  plant.directory.flows);
        EXPECT_EQ(read_sites(state.air()).devices, plant.directory.devices);
        EXPECT_EQ(known_numbering(state).directory, plant.directory);
        expect_to_travel(known_numbering(state));
    }
    EXPECT_GT(accepted, letters.size());
}

TEST_F(AcceptedLists, FitAMessageHoweverLongTheirNames) {
    write_rows(limits::devices - 2, limits::name_bytes, "", std::string(49, '\\'));
    EXPECT_FALSE(checked());
    const Numbering longest = longest_allowed();
    EXPECT_GT(longest.directory.flows.size(), 45'000);
    expect_to_travel(longest);
}

TEST_F(AcceptedLists, MayHaveTheMostRowsWithTheLongestNames) {
    write_rows(limits::devices - 2, limits::name_bytes, "", "");
    expect_to_travel(checked().value());
}

TEST_F(AcceptedLists, CanBeReadHoweverManyTheirValues) {
    write_rows(27'000, 8, switches("abcdefghijklmnop"), "");
    EXPECT_FALSE(checked());
    const Numbering longest = longest_allowed();
    EXPECT_GT(longest.directory.flows.size(), 24'000);
    expect_to_travel(longest);
}

TEST_F(AcceptedLists, CountTheValuesThatThePlantHasHad) {
    write_rows(20'000, 8, switches("abcdefghijklmnop"), "");
    const Numbering first = checked().value();
    Directory edited = first.directory;
    for (Instrument& instrument : edited.instruments.listed) instrument.variables.back().name = "q";
    EXPECT_THAT([&] { renumber(edited, first); }, ThrowsMessage<BadInput>(HasSubstr("what one message can carry")));
}

TEST_F(AcceptedLists, MayFollowOnesWithANameThatIsNotUtf8) {
    Directory running = checked().value().directory;
    ++running.version;
    running.past.flows.push_back({FlowId{2}, "tt.\xb0"});
    expect_to_travel(renumber(load_plant(folder).directory, catch_up(checked().value(), running)));
}

}  // namespace
}  // namespace punctual::live
