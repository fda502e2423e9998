package coldlog

// GroupLength is the number of records in a frame.
const GroupLength = groupLength

// LoadRecords caches the frames with the records [first, end), which must be below End, with few requests. It returns the
// average size of the frames that it has read, or 0.
func (log *Log) LoadRecords(first, end uint64) (frameBytes int, _ error) {
	for first < end {
		holder := log.findObject(first)
		next := min(end, holder.End())
		averageBytes, err := log.options.Archive.LoadFrames(&holder.Object, holder.findFrame(first), holder.findFrame(next-1)+1-holder.findFrame(first))
		if err != nil {
			return 0, err
		}
		first, frameBytes = next, max(frameBytes, averageBytes)
	}
	return frameBytes, nil
}

// IsCached reports whether the frame with the record at index, which must be below End, is cached or being loaded. That is no use of it.
func (log *Log) IsCached(index uint64) bool {
	holder := log.findObject(index)
	return log.options.Archive.HasFrame(holder.Name, holder.findFrame(index))
}
