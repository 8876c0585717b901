#pragma once

#include <functional>

#include "punctual/page/board.hpp"

namespace punctual::page {

/// At the step that is nearest to `wanted`: the links of the device at this place in full, or else a line for each of
/// the devices that most need attention.
/// The result makes the document. That takes long on a large plant, and does not need the board.
std::function<std::string()> links_document(const Board& board, Board::Step wanted, std::optional<std::size_t> device);

}  // namespace punctual::page
