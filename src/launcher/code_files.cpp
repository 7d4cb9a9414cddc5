#include "launcher/code_files.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>

#include "base/sys/files.h"
#include "base/sys/programs.h"
#include "launcher/process.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

bool is_file(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored);
}

fs::path real(const fs::path& path) {
  std::error_code ignored;
  return fs::canonical(path, ignored);
}

bool is_systems(const fs::path& path) {
  const std::string text = real(path);
  return std::ranges::any_of(std::array{"/bin/", "/usr/bin/", "/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"},
                             [&](const char* folder) { return text.starts_with(folder); });
}

bool begins_with(const fs::path& path, std::string_view start) {
  std::string found(start.size(), '\0');
  return is_file(path) && std::ifstream(path).read(found.data(), std::ssize(found)) && found == start;
}

// Those of ferry itself are compared by their version.
void add_libraries(const fs::path& program, std::set<fs::path>& files) {
  const std::string ldd = "/usr/bin/ldd";
  if (!begins_with(program, "\177ELF") || !is_program(ldd)) return;
  const Fd output(or_throw(memfd_create("libraries", MFD_CLOEXEC), "cannot list the program's libraries"));
  const pid_t pid = spawn({.path = ldd,
                           .arguments = {ldd, real(program)},
                           .descriptors = {{output.get(), STDOUT_FILENO}, {output.get(), STDERR_FILENO}}});
  waitpid(pid, nullptr, 0);
  std::ifstream lines("/proc/self/fd/" + std::to_string(output.get()));
  for (std::string line; std::getline(lines, line);) {
    const std::size_t arrow = line.find(" => ");
    if (arrow == line.npos) continue;
    const fs::path library = line.substr(arrow + 4, line.rfind(" (") - arrow - 4);
    if (is_file(library) && !is_systems(library) && !library.filename().string().starts_with("libferry"))
      files.insert(library);
  }
}

// The first parts of the names in its import statements, wherever those stand.
std::set<std::string> imports_in(std::string text) {
  std::set<std::string> names;
  for (const std::string_view blank : {"\xEF\xBB\xBF", "\\\n", "\\\r\n"})  // A byte order mark, and joined lines.
    for (std::size_t at = text.find(blank); at != text.npos; at = text.find(blank, at))
      text.replace(at, blank.size(), blank.size(), ' ');
  std::ranges::replace_if(
      text, [](char c) { return c == ';' || c == ':'; }, '\n');
  std::istringstream statements(text);
  for (std::string statement; std::getline(statements, statement);) {
    std::istringstream words(statement);
    std::string keyword;
    words >> keyword;
    if (keyword != "import" && (keyword != "from" || statement.find(" import") == statement.npos)) continue;
    for (std::string clause, name; std::getline(words, clause, keyword == "from" ? '\n' : ',');)
      if (std::istringstream(clause) >> name) names.insert(name.substr(0, name.find('.')));
  }
  return names;
}

std::set<std::string> imports_of(const fs::path& script) { return imports_in(contents_of(script).value_or("")); }

// A module's file, or all of a package.
std::vector<fs::path> files_of_module(const fs::path& folder, const std::string& name) {
  std::vector<fs::path> files;
  if (name.empty() || name == "ferry" || is_systems(folder)) return files;
  for (const std::string& file : list_folder(folder))
    if (file == name + ".py" || (file.starts_with(name + '.') && file.ends_with(".so"))) files.push_back(folder / file);
  std::error_code error;
  for (fs::recursive_directory_iterator at(folder / name, error), end; !error && at != end; at.increment(error)) {
    if (at->path().filename() == "tests" || at->path().filename() == "__pycache__") at.disable_recursion_pending();
    if (at->path().extension() == ".py" || at->path().extension() == ".so") files.push_back(at->path());
  }
  return files;
}

// Also those that they import from those folders. Gives the names of all that were looked for.
std::set<std::string> add_modules(std::set<std::string> names, const std::set<fs::path>& folders,
                                  std::set<fs::path>& files) {
  std::set<std::string> done;
  while (!names.empty()) {
    const std::string name = names.extract(names.begin()).value();
    if (!done.insert(name).second) continue;
    for (const fs::path& folder : folders)
      for (const fs::path& file : files_of_module(folder, name))
        if (files.insert(file).second && file.extension() == ".py") names.merge(imports_of(file));
  }
  return done;
}

// Those of the environment that has this file in its bin, and the folders of its editable packages.
void add_sites(const fs::path& file, std::set<fs::path>& sites) {
  const fs::path lib = file.parent_path() / "../lib";
  for (const std::string& name : list_folder(lib)) {
    const fs::path site = name.starts_with("python3") ? real(lib / name / "site-packages") : "";
    if (site.empty() || !sites.insert(site).second) continue;
    for (const std::string& entry : list_folder(site)) {
      if (!entry.ends_with(".pth")) continue;
      std::ifstream lines(site / entry);
      for (std::string line; std::getline(lines, line);)
        if (const fs::path folder = real(site / line); !folder.empty()) sites.insert(folder);
    }
  }
}

// A bare word after a > is output, and is left out. A quote there may as well end a string, as in "==>".
std::vector<std::string> shell_words_in(std::string text) {
  for (std::size_t at = text.find('>'); at != text.npos; at = text.find('>', at + 1))
    text.erase(at + 1, text.find_first_not_of(" \t", at + 1) - (at + 1));
  std::ranges::replace_if(
      text, [](char c) { return std::strchr("\"'`;&|()<", c) != nullptr; }, ' ');
  const char* const home = std::getenv("HOME");
  std::vector<std::string> words;
  std::istringstream rest(text);
  for (std::string word; rest >> word;) {
    if (home != nullptr && word.starts_with("~/")) word.replace(0, 1, home);
    if (!word.starts_with('>')) words.push_back(word.substr(0, word.find('>')));
  }
  return words;
}

// The interpreter that its first line names, and if that is a shell, every word that it has.
std::vector<std::string> words_run_by(const fs::path& script) {
  std::vector<std::string> words;
  bool is_shell = script.extension() == ".sh";
  if (!is_shell && !begins_with(script, "#!")) return words;
  std::ifstream lines(script);
  for (std::string line; (words.empty() || is_shell) && std::getline(lines, line);) {
    line = line.starts_with("#!") ? line.substr(2) : line.substr(0, line.find('#'));
    for (const std::string& word : shell_words_in(line)) is_shell |= words.emplace_back(word).ends_with("sh");
  }
  return words;
}

struct Sources {
  std::set<fs::path> named, own, sites;
  std::set<std::string> modules;
};

Sources sources_of(std::vector<std::string> words) {
  Sources found;
  std::set<fs::path> folders;
  for (std::size_t i = 0, given = words.size(); i < words.size(); ++i) {
    const std::string word = words[i], before = i > 0 ? words[i - 1] : "";
    if (i < given && before.starts_with('-') && before.ends_with('c')) {  // The text of a program, as after -c or -lc.
      std::ranges::copy(shell_words_in(word), std::back_inserter(words));
      if (!imports_in(word).empty()) folders.emplace(".");
      found.modules.merge(imports_in(word));
    }
    if (before == "-m" || (i > 1 && words[i - 2] == "-c" && (before == "import" || before == "from"))) {
      found.modules.insert(word.substr(0, word.find_first_of("./,")));
      folders.emplace(".");
    }
    if (word.ends_with("bin/activate")) add_sites(word, found.sites);
    const fs::path path = code_named_by(word);
    if (path.empty()) continue;
    add_sites(path, found.sites);
    if (is_systems(path) || !found.named.insert(path).second) continue;
    std::ranges::copy(words_run_by(path), std::back_inserter(words));
    if (path.extension() != ".py" && !begins_with(path, "#!")) continue;
    found.modules.merge(imports_of(path));
    folders.insert(real(path).parent_path());
  }
  const char* const python_path = std::getenv("PYTHONPATH");
  std::istringstream entries(python_path ? python_path : "");
  for (std::string entry; std::getline(entries, entry, ':');) folders.emplace(entry.empty() ? "." : entry);
  found.own = found.named;
  found.modules = add_modules(found.modules, folders, found.own);
  return found;
}

}  // namespace

// Some file systems call every file executable, even the program's output. What was data once stays so, since
// an output may come to begin as a script does.
fs::path code_named_by(const std::string& word) {
  static std::mutex mutex;
  static auto& data = *new std::set<fs::path>;  // A thread may still be here as the process exits.
  const std::string program = find_program(word);
  fs::path path = program.empty() ? word : program;
  if (!is_file(path)) return {};
  if (const std::lock_guard lock(mutex); data.contains(path)) return {};
  if (path.extension() == ".py" || path.extension() == ".sh") return path;
  std::string start(4, '\0');
  std::ifstream file(path);
  file.read(start.data(), std::ssize(start));
  if (start == "\177ELF" || start.starts_with("#!")) return path;
  if (const std::lock_guard lock(mutex); file.is_open() && !file.bad()) data.insert(path);
  return {};
}

std::set<fs::path> nearest_code_of(const std::vector<std::string>& command) {
  const Sources sources = sources_of(command);
  std::set<fs::path> files = sources.own;
  for (const fs::path& site : sources.sites)
    for (const std::string& name : sources.modules)
      for (const fs::path& file : files_of_module(site, name)) files.insert(file);
  return files;
}

CodeFiles code_files_of(const std::vector<std::string>& command) {
  const Sources sources = sources_of(command);
  CodeFiles found{.own = sources.own};
  for (const fs::path& program : sources.named) add_libraries(program, found.installed);
  add_modules(sources.modules, sources.sites, found.installed);
  return found;
}

}  // namespace ferry
