package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
)

var requireSuccess = testcheck.RequireNoError

// createFiles returns a directory with the open files "0", "1" and so on.
func createFiles(t testing.TB, fileCount int) (*OSFS, []File) {
	files, err := NewOSFS(t.TempDir() + "/data")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = files.Close() })
	created := make([]File, fileCount)
	for index := range created {
		created[index], err = files.Create(fmt.Sprint(index))
		requireSuccess(t, err)
		t.Cleanup(func() { _ = created[index].Close() })
	}
	return files, created
}

func waitUntilVerified(t testing.TB, files *OSFS) {
	for requireSuccess(t, files.SyncDirectory()); !files.inventory.isVerified; time.Sleep(fineTimestampResolution) {
		requireSuccess(t, files.SyncDirectory())
	}
}

func TestSyncFailsAfterAnotherProcessRemovesFiles(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"deleted directory":   os.RemoveAll,
		"replaced directory":  func(path string) error { return cmp.Or(os.Rename(path, path+"2"), os.CopyFS(path, os.DirFS(path+"2"))) },
		"deleted synced file": func(path string) error { return os.Remove(path + "/0") },
		"deleted other file":  func(path string) error { return os.Remove(path + "/1") },
		"deleted closed file": func(path string) error { return os.Remove(path + "/closed") },
		"replaced file": func(path string) error {
			return cmp.Or(os.WriteFile(path+"/copy", nil, 0o600), os.Rename(path+"/copy", path+"/0"))
		},
	} {
		for _, isVerified := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, verified %t", name, isVerified), func(t *testing.T) {
				t.Parallel()
				files, created := createFiles(t, 2)
				requireSuccess(t, ReplaceFile(files, "closed", nil))
				if isVerified {
					waitUntilVerified(t, files)
				}
				requireSuccess(t, damage(files.path))
				if err := created[0].Sync(); !errors.Is(err, ErrFilesLost) {
					t.Fatalf("Sync returned %v, expected ErrFilesLost", err)
				}
				if _, err := files.Create("next"); !errors.Is(err, ErrFilesLost) {
					t.Fatalf("Create returned %v, expected ErrFilesLost", err)
				}
			})
		}
	}
}

func TestOwnConcurrentChangesAreNoLoss(t *testing.T) {
	files, _ := createFiles(t, 4)
	var group sync.WaitGroup
	for index := range 4 {
		group.Go(func() {
			for range 20 {
				if err := cmp.Or(ReplaceFile(files, fmt.Sprint(index), nil), files.Remove(fmt.Sprint(index))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
}

func BenchmarkVerifyFiles(b *testing.B) {
	for _, fileCount := range []int{4, 1000} {
		files, _ := createFiles(b, fileCount)
		waitUntilVerified(b, files)
		for _, isChanged := range []bool{false, true} {
			b.Run(fmt.Sprintf("files=%d/changed=%t", fileCount, isChanged), func(b *testing.B) {
				for b.Loop() {
					files.inventory.isVerified = !isChanged
					if err := files.inventory.verifyFiles(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func BenchmarkSmallSync(b *testing.B) {
	_, created := createFiles(b, 1)
	for b.Loop() {
		_, err := created[0].WriteAt(zeroBytes[:1024], 0)
		requireSuccess(b, err, created[0].Sync())
	}
}
