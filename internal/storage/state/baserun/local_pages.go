package baserun

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// The file of a run's local pages has the pages of the selected sections, each as bytes.
const localPagesSuffix = "pages"

// LoadPages keeps the pages of the sections that isSelected accepts in memory and in a local file, so that reading them needs no
// archive, also after a restart. It must precede all reads of the run. If waitsForArchive is set, it waits out outages.
func (run *Run) LoadPages(ctx context.Context, isSelected func(keyrun.BaseSectionID) bool, waitsForArchive bool) error {
	storage, path := run.storage, run.storage.getPath(run.Span, localPagesSuffix)
	sections := slices.DeleteFunc(slices.Clone(run.Sections), func(section *Section) bool { return !isSelected(section.BaseSectionID) })
	encoded, err := durable.ReadFile(storage.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if setLocalPages(sections, encoded) == nil {
		return nil
	}
	fetch := func() (err error) {
		encoded, err = fetchPages(sections)
		return err
	}
	if waitsForArchive {
		err = retryDuringOutage(ctx, fetch)
	} else {
		err = fetch()
	}
	if err == nil {
		err = durable.WriteFile(storage.FS, path, encoded)
	}
	if err != nil {
		return err
	}
	return setLocalPages(sections, encoded)
}

func fetchPages(sections []*Section) (encoded []byte, _ error) {
	for _, section := range sections {
		section.prefetchPages(0, maxReadAheadPages)
	}
	for _, section := range sections {
		for page := range section.pages {
			if page%maxReadAheadPages == 0 {
				section.prefetchPages(page+maxReadAheadPages, page+2*maxReadAheadPages)
			}
			object, frame := section.locatePage(page)
			content, err := section.run.storage.readFrame(&object.storedObject, frame)
			if err != nil {
				return nil, err
			}
			encoded = canon.AppendBytes(encoded, content)
		}
	}
	return encoded, nil
}

// setLocalPages changes no section unless encoded has the verified pages of all.
func setLocalPages(sections []*Section, encoded []byte) error {
	reader, pagesBySection := canon.NewReader(encoded), make([][][]byte, len(sections))
	for index, section := range sections {
		for page := range section.pages {
			content := reader.ReadBytes()
			if err := verifyPage(content, section.run.readRecord(section.firstPage+page).root); err != nil {
				return err
			}
			pagesBySection[index] = append(pagesBySection[index], content)
		}
	}
	for index, section := range sections {
		section.localPages = pagesBySection[index]
	}
	return nil
}
