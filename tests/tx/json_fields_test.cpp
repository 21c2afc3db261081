#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "larkspur/chain.hpp"

namespace larkspur {
namespace {

std::string text_as_read(std::string_view bytes) {
  std::string document = R"({"id":"1")";
  JsonFields(document).text("note", bytes);
  return std::string(boost::json::parse(document + "}").at("note").as_string());
}

TEST(JsonFields, TextKeepsAllThatIsUtf8) {
  const std::string text = std::string("\0", 1) + "\"\\\n caf\u00e9 \u20ac \U0001f331";
  EXPECT_EQ(text_as_read(text), text);
}

TEST(JsonFields, TextReplacesEachOtherByte) {
  EXPECT_EQ(text_as_read("caf\xe9\"s"), "caf\ufffd\"s");
  EXPECT_EQ(text_as_read("\xe2\x82"), "\ufffd\ufffd");
  EXPECT_EQ(text_as_read("\xc0\xa2"), "\ufffd\ufffd");
  EXPECT_EQ(text_as_read("\xed\xa0\x80"), "\ufffd\ufffd\ufffd");
  EXPECT_EQ(text_as_read("\xf4\x90\x80\x80"), "\ufffd\ufffd\ufffd\ufffd");
}

}  // namespace
}  // namespace larkspur
