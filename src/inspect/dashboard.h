// The screen of `ferry top`, as lines of text. It knows nothing of terminals.
#pragma once

#include "inspect/snapshot.h"

namespace ferry::inspect {

enum class Tone { plain, faint, strong, heading, warning, alarm };
struct Phrase {
  std::string text;
  Tone tone = Tone::plain;
};
using Line = std::vector<Phrase>;

// Nodes in trouble always come first.
enum class Order { agent_cpu, calls, latency, node };
inline constexpr std::array kOrderNames{"agent CPU", "calls", "p99", "number"};

struct Frame {
  std::size_t columns, rows;
  bool unicode;
  Order order = Order::agent_cpu;
  std::size_t first_node = 0;  // How far the table is scrolled. Drawing keeps it within the table.
};

// Rates are those between the two snapshots. A node that the earlier lacks has those since its agent started.
std::vector<Line> draw(const Snapshot& earlier, const Snapshot& job, Frame& frame);

}  // namespace ferry::inspect
