package fleet

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// sharedFile is one file with the paths of its hard links.
type sharedFile struct {
	info  fs.FileInfo
	paths []string
}

// AddSiteToRostersFiles adds genesis to the rosters file of each gateway of rosters that directory holds.
// Gateways that were reinstalled without it, and could not reach that site, would complete messages without its members.
func AddSiteToRostersFiles(directory string, rosters []*roster.Roster, genesis *roster.Roster) error {
	var files []sharedFile
	for _, site := range rosters {
		for i := range site.Members {
			member := &site.Members[i]
			if member.Role != identity.Gateway || member.Removed {
				continue
			}
			path := filepath.Join(GetNodeDirectory(directory, member.Name), config.RostersFileName)
			info, err := os.Stat(path)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return err
			}
			index := slices.IndexFunc(files, func(file sharedFile) bool { return os.SameFile(file.info, info) })
			if index < 0 {
				index, files = len(files), append(files, sharedFile{info: info})
			}
			files[index].paths = append(files[index].paths, path)
		}
	}
	var errs []error
	for _, file := range files {
		errs = append(errs, file.addSite(genesis))
	}
	return errors.Join(errs...)
}

func (f sharedFile) addSite(genesis *roster.Roster) error {
	rosters, err := config.ReadRosters(f.paths[0])
	if err != nil || roster.FindSite(genesis.Site, rosters) != nil {
		return err
	}
	content := config.EncodeRosters(append(rosters, genesis))
	for index, path := range f.paths {
		if temporaryPath := path + ".link"; index > 0 && os.Link(f.paths[0], temporaryPath) == nil {
			err = cmp.Or(os.Rename(temporaryPath, path), durable.SyncPath(filepath.Dir(path)))
		} else {
			err = store.ReplaceOSFile(path, content, 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
