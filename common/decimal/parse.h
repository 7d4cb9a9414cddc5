// Numbers as users give them, to any program and in any setting. A leading zero changes nothing, and neither does a
// plus sign or a blank at either end.
#pragma once

#include <charconv>
#include <cmath>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

namespace decimal {

inline std::string_view without_blanks(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n";
  text = text.substr(0, text.find_last_not_of(kBlanks) + 1);
  return text.empty() ? text : text.substr(text.find_first_not_of(kBlanks));
}

// Throws std::invalid_argument with the reason, unless the text is a finite decimal number that the type can hold.
template <class Number>
Number parse_decimal(std::string_view given) {
  std::string_view text = without_blanks(given);
  if (text.empty()) throw std::invalid_argument("the number is empty. Is a variable not set?");
  const auto refusal = [shown = text](const char* reason) {
    return std::invalid_argument(std::string(shown) + ' ' + reason);
  };
  if (std::is_unsigned_v<Number> && text.starts_with('-')) throw refusal("is negative");
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  Number number{};
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc::invalid_argument || rest != text.data() + text.size())
    throw refusal(std::is_integral_v<Number> ? "is not a whole number in decimal digits" : "is not a decimal number");
  if (error != std::errc{}) throw refusal("is out of range");
  if (!std::isfinite(static_cast<double>(number))) throw refusal("is not a finite number");
  return number;
}

}  // namespace decimal
