// By itself CLI11 takes 010 for 8, 0x10 for 16, an empty text for 0 and -1 for 2^64 - 1, and finds nan in every range.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdint>

#include "decimal/parse.h"

namespace decimal {

// Runs before the option's own checks, and hands them the number in a form that CLI11 cannot misread.
template <class Number>
void require_decimal(CLI::Option& option) {
  const auto rewrite = [](std::string& text) -> std::string {
    try {
      text = fmt::format("{}", parse_decimal<Number>(text));
      return "";
    } catch (const std::invalid_argument& error) {
      return error.what();
    }
  };
  option.transform(CLI::Validator(rewrite, ""));
}

// For all options of a program and its subcommands, once they are defined. A number is known by the name of its type,
// so give it another name in the help with option_text, and not with type_name.
inline void require_decimals(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name(), plain = type.substr(0, type.find(':'));
    if (plain == "INT") require_decimal<std::int64_t>(*option);
    if (plain == "UINT") require_decimal<std::uint64_t>(*option);
    if (plain == "FLOAT") require_decimal<double>(*option);
  }
  for (CLI::App* command : app.get_subcommands([](CLI::App*) { return true; })) require_decimals(*command);
}

}  // namespace decimal
