// Holds each message to the rule of wire/tagged.hpp, that a release may only append unless it raises `wire_version`.
// The check sees types and not names, so it misses two neighbours of one type that change places.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "punctual/gateway/saved_place.hpp"
#include "punctual/live/process/orders.hpp"
#include "punctual/mesh/join/wire_time.hpp"
#include "punctual/mesh/manage/coordinator.hpp"
#include "punctual/wire/administration.hpp"

namespace punctual {
namespace {

using codec::is_a;

template <class T>
std::string shape_of() {
    if constexpr (tagged::Container<T>) {
        return (tagged::List<T> ? "*" : "?") + shape_of<typename T::value_type>();
    } else if constexpr (is_a<T, std::variant>) {
        return []<class... Each>(const std::variant<Each...>*) {
            return fmt::format("|({})", (shape_of<Each>() + ...));
        }(static_cast<const T*>(nullptr));
    } else if constexpr (tagged::Scalar<T>) {
        if (std::is_enum_v<T> || std::is_unsigned_v<T>) return std::to_string(sizeof(T));
        return std::is_integral_v<T> ? "i" : std::is_floating_point_v<T> ? "f" : tagged::Time<T> ? "t" : "b";
    } else {
        std::string fields;
        const T value{};
        tagged::for_each_field(value, [&]<class Field>(tagged::Tag, const Field&) { fields += shape_of<Field>(); });
        return fmt::format("({})", fields);
    }
}

bool only_appends(std::string_view released, std::string_view present) {
    std::size_t place = 0;
    for (const char wanted : released) {
        for (int depth = 0; wanted == ')' && place < present.size() && (depth > 0 || present[place] != ')'); ++place)
            depth += present[place] == '(' ? 1 : present[place] == ')' ? -1 : 0;
        if (place == present.size() || present[place++] != wanted) return false;
    }
    return true;
}

TEST(ReleasedMessages, TheCheckTellsAppendingFromOtherChanges) {
    EXPECT_TRUE(only_appends("(8*(tb)1)", "(8*(tb?(f))1b)"));
    for (const char* changed : {"(8*(t)1)", "(8*(bt)1)", "(8b*(tb)1)", "(8?(tb)1)", "(8*(tb))"})
        EXPECT_FALSE(only_appends("(8*(tb)1)", changed)) << changed;
}

// For a new release or a new `wire_version`, run this with PUNCTUAL_RELEASING=1, which writes the file anew.
TEST(ReleasedMessages, HaveOnlyGrown) {
    const std::map<std::string, std::string> present{
        {"ToGateway", shape_of<wire::ToGateway>()},
        {"ToController", shape_of<wire::ToController>()},
        {"ToPeer", shape_of<wire::ToPeer>()},
        {"FromAdministrator", shape_of<wire::FromAdministrator>()},
        {"ToAdministrator", shape_of<wire::ToAdministrator>()},
        {"Coordinator", shape_of<mesh::between_gateways::Message>()},
        {"WireTime", shape_of<mesh::WireTime::Message>()},
        {"SavedPlace", shape_of<SavedPlace>()},
        {"Order", shape_of<live::Order>()},
        {"News", shape_of<live::News>()},
    };
    constexpr const char* path = PUNCTUAL_SOURCE_DIR "/tests/live/released_messages.txt";
    if (std::getenv("PUNCTUAL_RELEASING") != nullptr) {
        std::ofstream file(path);
        file << int{wire_version} << '\n';
        for (const auto& [protocol, shape] : present) file << protocol << ' ' << shape << '\n';
    }
    std::ifstream file(path);
    int released_version = 0;
    ASSERT_TRUE(file >> released_version);
    ASSERT_EQ(wire_version, released_version) << "a new version of the wire needs the file written anew";
    std::size_t checked = 0;
    for (std::string protocol, released; file >> protocol >> released; ++checked)
        EXPECT_PRED2(only_appends, released, present.at(protocol)) << protocol;
    EXPECT_GE(checked, 10);
}

}  // namespace
}  // namespace punctual
