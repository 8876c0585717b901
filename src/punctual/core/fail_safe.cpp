#include "punctual/core/fail_safe.hpp"

#include <boost/crc.hpp>

namespace punctual {

std::uint32_t fail_safe_digest(const PayloadBytes& value) {
    boost::crc_32_type digest;
    digest.process_bytes(value.data(), value.size());
    // So it takes three bytes of a report.
    return digest.checksum() % (1U << 21);
}

}  // namespace punctual
