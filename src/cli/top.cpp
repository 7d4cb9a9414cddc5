#include <fmt/format.h>
#include <langinfo.h>

#include <clocale>

#include "base/config/settings.h"
#include "cli/commands.h"
#include "cli/observer.h"
#include "inspect/dashboard.h"

#define NCURSES_NOMACROS
#include <curses.h>

namespace ferry::cli {
namespace {

using inspect::Frame, inspect::Line, inspect::Snapshot, inspect::Tone;

constexpr Duration kFirstInterval = 250ms;  // So that the first screen does not keep the user waiting.

struct Options {
  Observer observer;
  std::string interval = "1s";
  bool once = false;
};

class Terminal {
 public:
  Terminal() {
    std::setlocale(LC_CTYPE, "");
    if (newterm(nullptr, stdout, stdin) == nullptr) throw std::runtime_error("this terminal is unknown; try --once");
    cbreak();
    noecho();
    keypad(stdscr, true);
    curs_set(0);
    start_color();
    use_default_colors();
    init_pair(1, COLOR_YELLOW, -1);
    init_pair(2, COLOR_RED, -1);
    init_pair(3, COLOR_CYAN, -1);
    frame_.unicode = nl_langinfo(CODESET) == std::string_view("UTF-8");
  }
  Terminal(const Terminal&) = delete;
  ~Terminal() { endwin(); }

  // Shows the job and answers keys until the deadline. Returns false if the user has had enough.
  bool show(const Snapshot& earlier, const Snapshot& job, Instant deadline) {
    do {
      paint(earlier, job);
      timeout(std::max<int>((deadline - Clock::now()) / 1ms + 1, 0));
      const int key = getch();
      if (key == 'q' || (key == ERR && !isatty(STDIN_FILENO))) return false;
      obey(key);
    } while (Clock::now() < deadline);
    return true;
  }

 private:
  void obey(int key) {
    std::size_t& first = frame_.first_node;
    const std::size_t step = key == KEY_PPAGE || key == KEY_NPAGE ? frame_.rows / 3 : 1;
    if (key == KEY_DOWN || key == KEY_NPAGE) first += step;
    if (key == KEY_UP || key == KEY_PPAGE) first -= std::min(first, step);
    if (key == 's') frame_.order = inspect::Order((raw(frame_.order) + 1) % inspect::kOrderNames.size()), first = 0;
  }

  void paint(const Snapshot& earlier, const Snapshot& job) {
    frame_.columns = COLS;
    frame_.rows = std::max(LINES - 1, 1);
    std::vector<Line> lines = draw(earlier, job, frame_);
    lines.resize(frame_.rows);
    lines.push_back(
        {{fmt::format("q: quit   s: sort nodes (by {})   up, down: scroll", inspect::kOrderNames[raw(frame_.order)]),
          Tone::faint}});
    erase();
    const int looks[] = {A_NORMAL, COLOR_PAIR(3), A_BOLD, A_REVERSE, COLOR_PAIR(1), int(COLOR_PAIR(2) | A_BOLD)};
    for (int row = 0; row < LINES; ++row) {
      move(row, 0);
      clrtoeol();  // The line above may have run over.
      for (const auto& [text, tone] : lines[row]) {
        attrset(looks[raw(tone)]);
        if (getcury(stdscr) == row) addnstr(text.c_str(), std::max(COLS - getcurx(stdscr), 3));
      }
    }
    refresh();
  }

  Frame frame_{};
};

void print(const Snapshot& earlier, const Snapshot& job) {
  Frame frame{.columns = 132, .rows = SIZE_MAX / 2, .unicode = false};
  for (const Line& line : draw(earlier, job, frame)) {
    for (const auto& phrase : line) fmt::print("{}", phrase.text);
    fmt::print("\n");
  }
}

int run_top(Options& options) {
  Observer& observer = options.observer;
  const Duration interval = parse_duration(options.interval);
  if (interval < 100ms) throw std::invalid_argument("--interval must be at least 100ms");
  const bool once = options.once || !isatty(STDOUT_FILENO) || !isatty(STDIN_FILENO);

  Snapshot earlier = observer.look().value();
  std::this_thread::sleep_for(once ? interval : kFirstInterval);
  std::optional<Snapshot> job = observer.look();
  if (job && once) return print(earlier, *job), 0;
  if (job)
    for (Terminal terminal; job; earlier = *std::exchange(job, observer.look()))
      if (!terminal.show(earlier, *job, Clock::now() + interval)) return 0;
  fmt::print("job {} has ended\n", earlier.job);
  return 0;
}

}  // namespace

Action define_top(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.add_option("--interval", options->interval, "Between screens (default: 1s)")->type_name("TIME");
  // For a screen to keep or paste; off because `top` is for watching. There is no gain to measure. journal/counters.md
  // has what is shown.
  command.add_flag("--once", options->once, "Print one screen as plain text, as it does without a terminal");
  options->observer.define(command);
  return [options] { return run_top(*options); };
}

}  // namespace ferry::cli
