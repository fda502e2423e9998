package diskspace

import "fmt"

// Temporary files together may take 1/temporaryDivisor of the limit or the disk.
const temporaryDivisor = 4

// ReserveTemporary accounts for the growth of a file without a name, which no measurement of the directory finds. It fails
// before the level would reach Low, so that such files never make the node refuse writes.
func (monitor *Monitor) ReserveTemporary(byteCount uint64) error {
	temporaryBytes, totalBytes := monitor.temporaryBytes.Add(byteCount), monitor.GetTotalBytes()
	isLow := monitor.GetLevel() >= Low || monitor.maxBytes > 0 && monitor.GetUsedBytes()+monitor.maxBytes/lowDivisor > monitor.getUsableBytes()
	if !isLow && (totalBytes == 0 || temporaryBytes <= totalBytes/temporaryDivisor) {
		return nil
	}
	monitor.ReleaseTemporary(byteCount)
	if isLow {
		return fmt.Errorf("data_dir is low on space, with %d MiB of temporary files", temporaryBytes>>20)
	}
	return fmt.Errorf("the temporary files of all statements may take %d MiB, a quarter of the disk or of storage.max_local_mib", totalBytes/temporaryDivisor>>20)
}

// ReleaseTemporary is the inverse of ReserveTemporary.
func (monitor *Monitor) ReleaseTemporary(byteCount uint64) { monitor.temporaryBytes.Add(-byteCount) }

// GetTemporaryBytes returns the size of the temporary files.
func (monitor *Monitor) GetTemporaryBytes() uint64 { return monitor.temporaryBytes.Load() }
