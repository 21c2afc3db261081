#include "store/pool/detached_bodies.hpp"

#include "store/disk/record_file.hpp"
#include "store/pool/segment_rewrite.hpp"

namespace larkspur::store {

void DetachedBodies::read(const std::function<void(std::size_t, const RawTx&)>& take) {
  for (const auto& [index, body] : in_memory_) take(index, body);
  std::ranges::sort(places_, {}, [](const Place& place) { return std::pair(place.segment, place.offset); });
  std::optional<Position> opened;
  std::string name;
  std::unique_ptr<File> file;
  for (const Place& place : places_) {
    try {
      if (std::exchange(opened, place.segment) != place.segment)
        file = folder_.open(name = Segment{place.segment}.file_name());
      if (!file) continue;
      const RawTx body = body_of(chain_, RecordFile::read(*file, name, place.offset, place.size));
      if (body.id().fingerprint() == place.id) take(place.index, body);
    } catch (const DiskError&) {
      file.reset();
    }
  }
}

}  // namespace larkspur::store
