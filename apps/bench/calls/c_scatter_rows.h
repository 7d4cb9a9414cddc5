// The rows of gathers, scatters and extremes.
#pragma once

namespace calls {

void add_scatter_rows();

}  // namespace calls
