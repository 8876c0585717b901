#pragma once

#include <boost/container/static_vector.hpp>

namespace punctual {

/// A list with a small fixed capacity, which needs no allocation.
template <class Item, std::size_t capacity>
using Few = boost::container::static_vector<Item, capacity>;

}  // namespace punctual
