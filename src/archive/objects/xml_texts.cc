#include "archive/objects/xml_texts.h"

#include <expat.h>

#include <memory>
#include <utility>

namespace tandemkv {

std::optional<XmlTexts> parse_xml_texts(std::string_view document) {
  struct State {
    XmlTexts texts;
    std::string path;
    std::string text;
  } state;
  const std::unique_ptr<XML_ParserStruct, void (*)(XML_Parser)> parser(XML_ParserCreate(nullptr),
                                                                       XML_ParserFree);
  XML_SetUserData(parser.get(), &state);
  XML_SetElementHandler(
      parser.get(),
      [](void* context, const char* name, const char** /*attributes*/) {
        State& current = *static_cast<State*>(context);
        current.path.append("/").append(name);
        current.text.clear();
      },
      [](void* context, const char* /*name*/) {
        State& current = *static_cast<State*>(context);
        current.texts.emplace(current.path, std::exchange(current.text, {}));
        current.path.erase(current.path.rfind('/'));
      });
  XML_SetCharacterDataHandler(parser.get(), [](void* context, const char* text, int length) {
    static_cast<State*>(context)->text.append(text, static_cast<std::size_t>(length));
  });
  return XML_Parse(parser.get(), document.data(), static_cast<int>(document.size()),
                   /*isFinal=*/1) == XML_STATUS_OK
             ? std::optional(std::move(state.texts))
             : std::nullopt;
}

std::string_view find_xml_text(const XmlTexts& texts, std::string_view path) {
  const auto text = texts.find(path);
  return text != texts.end() ? std::string_view(text->second) : "";
}

}  // namespace tandemkv
