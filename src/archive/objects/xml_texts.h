#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace tandemkv {

// The text of each element by its path, such as "/Error/Code". Equal paths keep their order.
using XmlTexts = std::multimap<std::string, std::string, std::less<>>;

// Returns nothing unless document is well-formed and complete.
std::optional<XmlTexts> parse_xml_texts(std::string_view document);

// Returns the empty string if there is no such element.
std::string_view find_xml_text(const XmlTexts& texts, std::string_view path);

}  // namespace tandemkv
