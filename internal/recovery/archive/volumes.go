package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	dayLayout, volumeLayout = "2006-01-02", "150405.000"

	// A volume ends with so many files, or versions. That bounds what is read with no index.
	volumeFiles, volumeKeys = 512, 1 << 20
)

// A volume is a folder of files.
type volume struct {
	path  string
	began time.Time
}

func volumeAt(dir string, began time.Time) volume {
	return volume{filepath.Join(dir, began.Format(dayLayout), began.Format(volumeLayout)), began}
}

// listVolumes returns an archive's volumes, oldest first. It passes over whatever else the directory has.
func listVolumes(dir string) (list []volume, err error) {
	days, err := listDays(dir)
	for _, day := range days {
		ofDay, err := listVolumesOf(dir, day)
		if err != nil {
			return nil, err
		}
		list = append(list, ofDay...)
	}
	return list, err
}

func listDays(dir string) (days []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if _, err := time.Parse(dayLayout, e.Name()); err == nil {
			days = append(days, e.Name())
		}
	}
	return days, err
}

func listVolumesOf(dir, day string) (list []volume, err error) {
	entries, err := os.ReadDir(filepath.Join(dir, day))
	for _, e := range entries {
		if began, err := time.Parse(dayLayout+" "+volumeLayout, day+" "+e.Name()); err == nil {
			list = append(list, volumeAt(dir, began))
		}
	}
	return list, err
}

// eachNewest visits an archive's volumes, newest first, until visit returns false. It lists no more days than that takes.
func eachNewest(dir string, visit func(volume) bool) error {
	days, err := listDays(dir)
	for i := len(days) - 1; i >= 0 && err == nil; i-- {
		var list []volume
		list, err = listVolumesOf(dir, days[i])
		for j := len(list) - 1; j >= 0; j-- {
			if !visit(list[j]) {
				return err
			}
		}
	}
	return err
}

func fileName(place int) string { return fmt.Sprintf("%03d.archive", place) }

func (v volume) file(place int) string { return filepath.Join(v.path, fileName(place)) }

// places returns those of the volume's files, in order.
func (v volume) places() (list []int, err error) {
	entries, err := os.ReadDir(v.path)
	for _, e := range entries {
		var place int
		if _, bad := fmt.Sscanf(e.Name(), "%d", &place); bad == nil && place >= 0 && place < volumeFiles && e.Name() == fileName(place) {
			list = append(list, place)
		}
	}
	return list, err
}
