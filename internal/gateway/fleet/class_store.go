package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// ClassesFileName is the file of a fleet directory from which later members get the settings of their class.
// It has the layout of a fleet file, of which only the keys classes and certificate_lifetime are used.
const ClassesFileName = "classes.yaml"

// StoredClasses is what a fleet directory records about the classes.
type StoredClasses struct {
	Classes Classes
	// CertificateLifetime is zero if the fleet directory states none.
	CertificateLifetime time.Duration
	// missingPath is set if Classes is inferred, because this classes file does not exist.
	missingPath string
	// originalMembers is set with missingPath, to the members that a fleet file described or may have described.
	originalMembers []roster.Member
	// describedSites is set if the fleet's classes file is a copy of a fleet file, to the sites in it.
	describedSites []string
	// conflicts has, for each class that is omitted because the site's first nodes contradict it, the reason.
	conflicts map[string]error
}

// getClassesPath returns the classes file of an added site or, if site is empty, of the fleet.
func getClassesPath(directory, site string) string {
	if site == "" {
		return filepath.Join(directory, ClassesFileName)
	}
	return filepath.Join(directory, "classes."+site+".yaml")
}

func writeClasses(path string, classes Classes, certificateLifetime time.Duration) error {
	text, err := yaml.Marshal(struct {
		CertificateLifetime time.Duration `yaml:"certificate_lifetime,omitempty"`
		Classes             Classes       `yaml:"classes"`
	}{certificateLifetime, classes})
	if err != nil {
		return err
	}
	text = append([]byte("# Members that are enrolled later get these settings. An edit changes no existing node.\n"), text...)
	return cmp.Or(durable.WriteFile(path, text, os.O_TRUNC, 0o644), durable.SyncPath(filepath.Dir(path)))
}

// LoadClasses returns the classes that a fleet directory has for site or, if it is empty, for a new site. rosters are those of the running fleet.
func LoadClasses(directory, site string, rosters []*roster.Roster) (*StoredClasses, error) {
	if err := checkSiteKnown(directory, site, rosters); err != nil {
		return nil, err
	}
	if stored, err := readClassesFile(directory, site); !errors.Is(err, fs.ErrNotExist) {
		if own := roster.FindSite(site, rosters); err == nil && own != nil && len(stored.describedSites) > 0 {
			stored.omitConflicts(directory, own, rosters)
		}
		return stored, err
	}
	classes := inferClasses(directory, rosters)
	if own := roster.FindSite(site, rosters); own != nil {
		maps.Copy(classes, inferClasses(directory, []*roster.Roster{own}))
	}
	stored := &StoredClasses{Classes: classes, missingPath: getClassesPath(directory, "")}
	for _, other := range rosters {
		members := listGenesisMembers(directory, other)
		if members == nil {
			members = other.Members
		}
		stored.originalMembers = append(stored.originalMembers, members...)
	}
	return stored, nil
}

// omitConflicts omits each class that own may have got from another fleet file, of which the first release kept no record.
// A difference is an edit only if the file describes own, and all sites without a classes file agree.
func (s *StoredClasses) omitConflicts(directory string, own *roster.Roster, rosters []*roster.Roster) {
	inferShared := sync.OnceValue(func() Classes {
		return inferClasses(directory, slices.DeleteFunc(slices.Clone(rosters), func(other *roster.Roster) bool {
			_, err := os.Stat(getClassesPath(directory, other.Site))
			return err == nil
		}))
	})
	s.conflicts = map[string]error{}
	for name, first := range inferClasses(directory, []*roster.Roster{own}) {
		if first.acceptsSameMessages(s.Classes[name]) {
			continue
		}
		if _, isShared := inferShared()[name]; !isShared || !slices.Contains(s.describedSites, own.Site) {
			delete(s.Classes, name)
			s.conflicts[name] = fmt.Errorf("the settings of class %q in site %s are unknown, because its first nodes have other formats, content types or decoders than %s: write the site's classes to %s",
				name, own.Site, ClassesFileName, getClassesPath(directory, own.Site))
		}
	}
}

// checkSiteKnown fails if directory predates the addition of site, whose classes file it may therefore lack.
// The first gateway of each site has the rosters of all sites at its creation. A directory without such gateways proves nothing.
func checkSiteKnown(directory, site string, rosters []*roster.Roster) error {
	path := getClassesPath(directory, site)
	if _, err := os.Stat(path); err == nil || roster.FindSite(site, rosters) == nil {
		return nil
	}
	hasOlderRosters := false
	for _, other := range rosters {
		if slices.ContainsFunc(other.Members, func(member roster.Member) bool {
			return member.Role == identity.Gateway && roster.FindSite(site, readNodeRosters(directory, member.Name)) != nil
		}) {
			return nil
		}
		hasOlderRosters = hasOlderRosters || len(readFirstRosters(directory, other)) > 0
	}
	if !hasOlderRosters {
		return nil
	}
	return fmt.Errorf("the class settings of site %s are unknown, because %s has no record of its addition: use the fleet directory in which `kernwick sites add` ran, "+
		"or write the site's classes to %s (a copy of %s, if they do not differ)", site, directory, path, ClassesFileName)
}

// readFirstRosters returns the rosters in the directory of the first gateway of site, or nil if they are unreadable.
func readFirstRosters(directory string, site *roster.Roster) []*roster.Roster {
	if len(site.Members) == 0 {
		return nil
	}
	return readNodeRosters(directory, site.Members[0].Name)
}

func readNodeRosters(directory, name string) []*roster.Roster {
	rosters, _ := config.ReadRosters(filepath.Join(GetNodeDirectory(directory, name), config.RostersFileName))
	return rosters
}

// readClassesFile returns fs.ErrNotExist if neither site nor the fleet has a classes file.
func readClassesFile(directory, site string) (*StoredClasses, error) {
	var file fleetFile
	var describedSites []string
	root, err := yamlfile.Load(getClassesPath(directory, site), &file)
	if errors.Is(err, fs.ErrNotExist) {
		root, err = yamlfile.Load(getClassesPath(directory, ""), &file)
		for i := range file.Sites {
			describedSites = append(describedSites, file.Sites[i].Name)
		}
	}
	if err != nil {
		return nil, err
	}
	classes, err := builtinClasses.mergeDeclared(file.Classes, root.Key("classes"))
	return &StoredClasses{Classes: classes, CertificateLifetime: file.CertificateLifetime, describedSites: describedSites}, cmp.Or(err, file.checkCertificateLifetime(root))
}

// LoadCertificateLifetime returns the validity of new certificates in site or, if it is empty, in a new site.
func LoadCertificateLifetime(directory, site string) (time.Duration, error) {
	stored, err := readClassesFile(directory, site)
	if errors.Is(err, fs.ErrNotExist) {
		return DefaultCertificateLifetime, nil
	} else if err != nil {
		return 0, err
	}
	return cmp.Or(stored.CertificateLifetime, DefaultCertificateLifetime), nil
}

// CheckKnown fails if the fleet file may have stated settings for the named class that s lacks.
func (s *StoredClasses) CheckKnown(name string) error {
	if err := s.conflicts[name]; err != nil {
		return err
	}
	isOriginal := IsBuiltinClass(name) || slices.ContainsFunc(s.originalMembers, func(member roster.Member) bool { return member.Class == name })
	if _, isKnown := s.Classes[name]; isKnown || !isOriginal || s.missingPath == "" {
		return nil
	}
	return fmt.Errorf("the settings of class %q are unknown, because %s does not exist and the first nodes of that class are absent or differ: "+
		"copy the fleet file to that path", name, s.missingPath)
}

// WriteSiteClasses durably stores the classes and the certificate lifetime of an added site, if they differ from s.
func (s *StoredClasses) WriteSiteClasses(directory, site string, spec *Spec) error {
	path, lifetime := getClassesPath(directory, site), cmp.Or(spec.CertificateLifetime, s.CertificateLifetime)
	// With inferred classes, a file would turn each unknown class into its built-in default.
	if s.missingPath == "" && (!reflect.DeepEqual(spec.Classes, s.Classes) || lifetime != s.CertificateLifetime) {
		return writeClasses(path, spec.Classes, lifetime)
	}
	return os.RemoveAll(path) // An earlier attempt may have written it.
}

// inferClasses returns each class on which the genesis members of sites agree. Other members
// prove nothing: their settings came from flags and built-in defaults.
func inferClasses(directory string, sites []*roster.Roster) Classes {
	var members []roster.Member
	for _, site := range sites {
		members = append(members, listGenesisMembers(directory, site)...)
	}
	settings := make([]*Class, len(members))
	runInParallel(len(members), func(index int) {
		if node, err := config.Load(GetConfigPath(directory, members[index].Name)); err == nil &&
			node.Credentials.Certificate.PublicKey == members[index].PublicKey {
			settings[index] = new(describeClass(members[index].Role, &node.Capabilities, node.SocketDecoders))
		}
	})
	classes, isAmbiguous := Classes{}, map[string]bool{}
	for index, class := range settings {
		if name := members[index].Class; class != nil {
			other, isKnown := classes[name]
			classes[name], isAmbiguous[name] = *class, isAmbiguous[name] || isKnown && !reflect.DeepEqual(other, *class)
		}
	}
	maps.DeleteFunc(classes, func(name string, _ Class) bool { return isAmbiguous[name] })
	return classes
}

// listGenesisMembers reads the first roster of site from the directory of its first gateway. It returns nil if that is absent.
func listGenesisMembers(directory string, site *roster.Roster) []roster.Member {
	if genesis := roster.FindSite(site.Site, readFirstRosters(directory, site)); genesis != nil && genesis.Version == 1 {
		return genesis.Members
	}
	return nil
}
