// Package alarmstore keeps a node's integrity alarms and their evidence.
package alarmstore

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	alarmFormatVersion = 1
	alarmFileSuffix    = ".alarm.json"
	evidenceFileSuffix = ".evidence.json"
	// maxActiveAlarmsPerKind keeps a misbehaving peer from filling the disk with alarms.
	maxActiveAlarmsPerKind = 256
)

// ErrNotFound means that no alarm has the requested ID, or that it has no evidence.
var ErrNotFound = errors.New("alarm not found")

// Kind classifies an integrity alarm. docs/guide/runbook.md has an entry for each kind.
type Kind string

// The kinds of alarm.
const (
	KindFork           Kind = "fork"
	KindRetiredKeyFork Kind = "retired_key_fork"
	KindRollback       Kind = "rollback"
	KindWithheld       Kind = "withheld"
	KindWrongState     Kind = "wrong_state"
	KindClockSkew      Kind = "clock_skew"
	KindImposedKey     Kind = "imposed_admin_key"
	KindCorruptState   Kind = "corrupt_state"
	KindCorruptLedger  Kind = "corrupt_ledger"

	KindConflictingRecovery Kind = "conflicting_recovery"
	KindAbandonedKeyChange  Kind = "abandoned_key_change"
)

// Alarm is a durable record of an integrity violation.
type Alarm struct {
	Kind Kind `json:"kind"`
	// Subject names what is at fault, such as a node or a table. Alarms with equal Kind and Subject
	// are one alarm.
	Subject string       `json:"subject"`
	Message string       `json:"message"`
	Height  proof.Height `json:"height"`

	// Raise sets the remaining fields.
	Version  int       `json:"version"`
	ID       string    `json:"id"`
	RaisedAt time.Time `json:"raised_at"`
	// EvidenceFile is the path of a file that vinterdb-audit verifies, or empty.
	EvidenceFile string `json:"evidence_file,omitempty"`
	Acknowledged bool   `json:"acknowledged"`
}

// Store keeps a node's alarms, one file each. It is safe for concurrent use.
type Store struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	now       func() time.Time

	mutex  sync.Mutex
	alarms []Alarm // in order of RaisedAt
}

// Open loads the alarms in directory, which it creates if necessary.
func Open(fs vfs.FS, directory string, logger *slog.Logger, now func() time.Time) (*Store, error) {
	if err := durable.MakeDirectory(fs, directory); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	store := &Store{fs: fs, directory: directory, logger: logger, now: now}
	for _, name := range names {
		if !strings.HasSuffix(name, alarmFileSuffix) {
			continue
		}
		path := fs.PathJoin(directory, name)
		content, err := durable.ReadFile(fs, path)
		if err != nil {
			return nil, err
		}
		var alarm Alarm
		if err := json.Unmarshal(content, &alarm); err != nil {
			return nil, fmt.Errorf("alarm file %s: %w", path, err)
		}
		if alarm.Version != alarmFormatVersion {
			return nil, fmt.Errorf("alarm file %s: version=%d, expected %d", path, alarm.Version, alarmFormatVersion)
		}
		if alarm.EvidenceFile != "" {
			// The data directory may have been moved or restored.
			alarm.EvidenceFile = store.getEvidencePath(alarm.ID)
		}
		store.alarms = append(store.alarms, alarm)
	}
	slices.SortFunc(store.alarms, func(left, right Alarm) int { return left.RaisedAt.Compare(right.RaisedAt) })
	return store, nil
}

// Raise logs and stores alarm with its evidence, a JSON document or nil. It does nothing while an
// alarm of the same Kind and Subject is active. An acknowledged alarm is raised again only at a
// greater Height. The alarm is visible even if the returned error says that it is not durable.
func (store *Store) Raise(alarm Alarm, evidence []byte) error {
	subjectHash := sha256.Sum256([]byte(alarm.Subject))
	alarm.ID = fmt.Sprintf("%s-%x", alarm.Kind, subjectHash[:6])
	alarm.Version, alarm.RaisedAt, alarm.EvidenceFile, alarm.Acknowledged = alarmFormatVersion, store.now().UTC(), "", false

	store.mutex.Lock()
	defer store.mutex.Unlock()
	activeCount := 0
	for _, existing := range store.alarms {
		if existing.ID == alarm.ID && (!existing.Acknowledged || alarm.Height <= existing.Height) {
			return nil
		}
		if existing.Kind == alarm.Kind && !existing.Acknowledged {
			activeCount++
		}
	}
	if activeCount >= maxActiveAlarmsPerKind {
		return nil
	}
	var evidenceErr error
	if evidence != nil {
		alarm.EvidenceFile = store.getEvidencePath(alarm.ID)
		evidenceErr = durable.WriteFile(store.fs, alarm.EvidenceFile, evidence)
	}
	store.logger.Error("integrity alarm", "id", alarm.ID, "kind", alarm.Kind, "subject", alarm.Subject,
		"height", alarm.Height, "message", alarm.Message, "evidence_file", alarm.EvidenceFile)
	store.alarms = append(slices.DeleteFunc(store.alarms, hasID(alarm.ID)), alarm)
	return errors.Join(evidenceErr, store.writeAlarm(alarm))
}

// Acknowledge removes an alarm from the active ones. The alarm and its evidence stay on disk.
func (store *Store) Acknowledge(id string) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	index := slices.IndexFunc(store.alarms, hasID(id))
	if index < 0 {
		return fmt.Errorf("%w: id=%q", ErrNotFound, id)
	}
	store.alarms[index].Acknowledged = true
	return store.writeAlarm(store.alarms[index])
}

// List returns all alarms, oldest first. The result is never nil.
func (store *Store) List() []Alarm {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return append([]Alarm{}, store.alarms...)
}

// ListActive is List without the acknowledged alarms.
func (store *Store) ListActive() []Alarm {
	return slices.DeleteFunc(store.List(), func(alarm Alarm) bool { return alarm.Acknowledged })
}

// ReadEvidence returns the evidence of the alarm with the given ID.
func (store *Store) ReadEvidence(id string) ([]byte, error) {
	alarms := store.List()
	index := slices.IndexFunc(alarms, hasID(id))
	if index < 0 || alarms[index].EvidenceFile == "" {
		return nil, fmt.Errorf("%w: no evidence for id=%q", ErrNotFound, id)
	}
	return durable.ReadFile(store.fs, alarms[index].EvidenceFile)
}

func hasID(id string) func(Alarm) bool {
	return func(alarm Alarm) bool { return alarm.ID == id }
}

func (store *Store) getEvidencePath(id string) string {
	return store.fs.PathJoin(store.directory, id+evidenceFileSuffix)
}

func (store *Store) writeAlarm(alarm Alarm) error {
	content, err := json.MarshalIndent(alarm, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(store.fs, store.fs.PathJoin(store.directory, alarm.ID+alarmFileSuffix), content)
}
