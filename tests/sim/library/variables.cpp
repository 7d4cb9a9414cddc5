#include "sim/library/variables.h"

#include <link.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/debug/check.h"

namespace ferry::sim {
namespace {

// A variable's symbol may include the sanitizer's red zone, and `volatile` keeps these loops from becoming a memcpy.
[[gnu::no_sanitize_address]] std::byte peek(const volatile std::byte* at) { return *at; }

[[gnu::no_sanitize_address]] void swap_bytes(volatile std::byte* a, volatile std::byte* b, std::size_t bytes) {
  using Word [[gnu::may_alias, gnu::aligned(1)]] = volatile std::uint64_t;
  std::size_t at = 0;
  for (; at + sizeof(Word) <= bytes; at += sizeof(Word)) {
    const std::uint64_t old = *reinterpret_cast<Word*>(a + at);
    *reinterpret_cast<Word*>(a + at) = *reinterpret_cast<Word*>(b + at);
    *reinterpret_cast<Word*>(b + at) = old;
  }
  for (; at < bytes; ++at) {
    const std::byte old = a[at];
    a[at] = b[at];
    b[at] = old;
  }
}

std::vector<std::byte> values_in(const std::vector<MutableBytes>& places) {
  std::vector<std::byte> values;
  for (const MutableBytes place : places)
    for (const std::byte& byte : place) values.push_back(peek(&byte));
  return values;
}

// Where the library's variables are, by its own symbol table.
struct Places {
  Places() {
    const auto visit = [](dl_phdr_info* object, std::size_t, void* self) {
      if (!std::string_view(object->dlpi_name).ends_with("/libferry_simulated.so")) return 0;
      static_cast<Places*>(self)->find_thread_locals(*object);
      static_cast<Places*>(self)->find_statics(*object);
      return 1;
    };
    FERRY_CHECK(dl_iterate_phdr(visit, this) == 1 && !statics.empty() && !thread_locals.empty());
    first_statics = values_in(statics);
    first_thread_locals = values_in(thread_locals);
  }

  void find_thread_locals(const dl_phdr_info& library) {
    for (const ElfW(Phdr) & segment : std::span(library.dlpi_phdr, library.dlpi_phnum))
      if (segment.p_type == PT_TLS && library.dlpi_tls_data != nullptr)
        thread_locals.emplace_back(static_cast<std::byte*>(library.dlpi_tls_data), segment.p_memsz);
  }

  void find_statics(const dl_phdr_info& library) {
    const std::string file = (std::ostringstream() << std::ifstream(library.dlpi_name).rdbuf()).str();
    const auto header = load<ElfW(Ehdr)>(file.data());
    const auto section = [&](std::size_t i) {
      return load<ElfW(Shdr)>(&file[header.e_shoff + i * header.e_shentsize]);
    };
    const auto name_of = [&](std::size_t i) {
      return &file[section(header.e_shstrndx).sh_offset + section(i).sh_name];
    };
    for (std::size_t i = 0; i < header.e_shnum; ++i) {
      const ElfW(Shdr) table = section(i);
      for (std::size_t at = 0; table.sh_type == SHT_SYMTAB && at < table.sh_size; at += table.sh_entsize) {
        const auto symbol = load<ElfW(Sym)>(&file[table.sh_offset + at]);
        if (ELF64_ST_TYPE(symbol.st_info) != STT_OBJECT || symbol.st_shndx >= header.e_shnum) continue;
        const std::string_view home = name_of(symbol.st_shndx);
        if (home == ".data" || home == ".bss")
          add({reinterpret_cast<std::byte*>(library.dlpi_addr + symbol.st_value), symbol.st_size});
      }
    }
  }

  // One variable may have two names, and swapping it twice would leave it as it was.
  void add(MutableBytes variable) {
    std::vector<MutableBytes>& list = variable.size() > 16 * KiB ? large_arrays : statics;
    if (!variable.empty() && std::ranges::count(list, variable.data(), &MutableBytes::data) == 0)
      list.push_back(variable);
  }

  std::vector<MutableBytes> statics, thread_locals, large_arrays;
  std::vector<std::byte> first_statics, first_thread_locals;
};

const Places& places() {
  static const Places found;
  return found;
}

}  // namespace

Variables Variables::of_process() { return Variables(places().statics, places().first_statics); }
Variables Variables::of_thread() { return Variables(places().thread_locals, places().first_thread_locals); }

void Variables::swap() {
  std::byte* values = values_.data();
  for (const MutableBytes place : places_) {
    swap_bytes(place.data(), values, place.size());
    values += place.size();
  }
}

bool Variables::are_large_arrays_untouched() {
  return std::ranges::all_of(places().large_arrays, [](MutableBytes array) {
    return std::ranges::all_of(array, [](const std::byte& byte) { return peek(&byte) == std::byte{}; });
  });
}

}  // namespace ferry::sim
