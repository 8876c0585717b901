#pragma once

#include <algorithm>
#include <boost/crc.hpp>
#include <tuple>

#include "punctual/net/credential.hpp"

namespace punctual::client {

/// Says of which plant a file in a client's folder speaks, since the folder may be given another plant's credential.
/// It has a checksum of each certificate in the credential. Across a renewal, one authority's stays.
struct PlantTag {
    std::vector<std::uint32_t> certificates;

    static PlantTag of(const net::Credential& credential) {
        constexpr std::string_view opening = "BEGIN CERTIFICATE";
        const std::string pem = credential.current().pem;
        PlantTag tag;
        for (std::size_t from = pem.find(opening); from != std::string::npos; from = pem.find(opening, from + 1)) {
            const std::string text = pem.substr(from, pem.find("END CERTIFICATE", from) - from);
            boost::crc_32_type crc;
            crc.process_bytes(text.data(), text.size());
            tag.certificates.push_back(crc.checksum());
        }
        return tag;
    }

    [[nodiscard]] bool matches(const PlantTag& other) const {
        return std::ranges::find_first_of(certificates, other.certificates) != certificates.end();
    }
    static auto fields(auto& self) { return std::tie(self.certificates); }
};

}  // namespace punctual::client
