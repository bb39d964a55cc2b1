#include "base/check.h"
#include "repository/objects/s3_xml.h"

namespace steadydisk::repository {
namespace {

void parse_documents(std::string_view xml) {
  if (const Result<VersionPage> page = parse_version_page(xml)) {
    STEADYDISK_CHECK(!page->next_marker || !page->next_marker->key.empty());
  }
  STEADYDISK_CHECK(parse_s3_error(xml).message.find('\n') == std::string::npos);
  parse_retention(xml);
}

// The XML library is not instrumented, so mutation alone would not find the element names.
void run_input(std::string_view text) {
  parse_documents(text);
  for (const char* document :
       {"<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>{0}</NextKeyMarker>"
        "<Version><Key>{0}</Key><Size>{0}</Size></Version></ListVersionsResult>",
        "<Error><Code>{0}</Code><Message>{0}</Message></Error>",
        "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{0}</RetainUntilDate></Retention>"}) {
    parse_documents(fmt::format(fmt::runtime(document), text));
  }
}

}  // namespace
}  // namespace steadydisk::repository

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  steadydisk::repository::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
