package fleet

import (
	"encoding/pem"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Delegate returns the issuer of site, with the classes and TLS authorities of a fleet directory, and without any certificate.
// A zero lifetime keeps that of the site's present issuer, or else takes that of the directory.
func (i *Issuer) Delegate(directory string, site *roster.Roster, lifetime time.Duration) (issuer *roster.Issuer, err error) {
	issuer = &roster.Issuer{Trust: *i.Authority.GetTrust(), Lifetime: lifetime}
	if lifetime == 0 && site.Issuer != nil {
		issuer.Lifetime = site.Issuer.Lifetime
	} else if lifetime == 0 {
		if issuer.Lifetime, err = LoadCertificateLifetime(directory, site.Site); err != nil {
			return nil, err
		}
	}
	if issuer.Classes, err = encodeLeafClasses(directory, site.Site, i.Rosters); err != nil {
		return nil, err
	}
	tlsAuthorities, err := i.Authority.readTLSAuthorities(directory)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(tlsAuthorities); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == tlsCertificateBlockType {
			issuer.TLSAuthorities += string(block.Bytes)
		}
	}
	return issuer, i.Authority.addDelegations(issuer, site)
}

func (a Authority) addDelegations(issuer *roster.Issuer, site *roster.Roster) error {
	for position, root := range a.listSigners() {
		key, err := deriveIssuerKey(root.key, site.Site)
		if err != nil {
			return err
		}
		delegation := identity.Delegation{Site: site.Site, Generation: root.generation, PublicKey: identity.GetSigningKey(key)}
		delegation.Sign(root.key)
		issuer.Delegations = append(issuer.Delegations, delegation)
		for index := range site.Members {
			if member := &site.Members[index]; position == 0 && member.Role == identity.Gateway && !member.Removed {
				ciphertext, err := sealIssuerKey(key, member.PublicKey)
				if err != nil {
					return fmt.Errorf("encrypt the issuer's key for %s: %w", member.Name, err)
				}
				issuer.SealedKeys = append(issuer.SealedKeys, roster.SealedKey{Index: memberset.Index(index), Ciphertext: string(ciphertext)})
			}
		}
	}
	return nil
}

// SignRelayCertificates returns a certificate from each accepted root for each relay and gateway of site.
func (i *Issuer) SignRelayCertificates(site *roster.Roster) (certificates []roster.IssuedCertificate) {
	for index := range site.Members {
		if member := &site.Members[index]; member.Role != identity.Leaf && !member.Removed {
			for _, certificate := range i.signCredentials(site, memberset.Index(index)).GetChain().Certificates {
				certificates = append(certificates, roster.DescribeCertificate(&certificate))
			}
		}
	}
	return certificates
}

// signCredentials returns the credentials of the member at index, without its private key.
func (i *Issuer) signCredentials(site *roster.Roster, index memberset.Index) *identity.Credentials {
	signers, notAfter := i.Authority.listSigners(), i.GetNotAfter(site.Site)
	credentials := &identity.Credentials{
		Certificate: signers[0].signCertificate(site, index, notAfter), Authority: i.Authority.GetTrust().Roots[0].PublicKey[:], Trust: i.Authority.Trust,
	}
	if len(signers) > 1 && site.Members[index].Role != identity.Leaf {
		credentials.Former = new(signers[1].signCertificate(site, index, notAfter))
	}
	return credentials
}

func encodeLeafClasses(directory, site string, rosters []*roster.Roster) (string, error) {
	stored, err := LoadClasses(directory, site, rosters)
	if err != nil {
		return "", err
	}
	classes := maps.Clone(stored.Classes)
	maps.DeleteFunc(classes, func(name string, class Class) bool { return name == GatewayClass || class.Relay })
	text, err := yaml.Marshal(classes)
	return string(text), err
}

// DescribeJoiningNode returns the settings that the issuer of site has for a leaf of className.
func DescribeJoiningNode(site *roster.Roster, className string) (Node, error) {
	var classes Classes
	if err := yaml.Unmarshal([]byte(site.Issuer.Classes), &classes); err != nil {
		return Node{}, fmt.Errorf("the classes of the issuer of site %s: %w", site.Site, err)
	}
	class, isKnown := classes[className]
	node := Node{Class: className}
	if err := class.ConfigureNode(&node, yamlfile.Position{}); !isKnown || node.Role != identity.Leaf {
		return Node{}, fmt.Errorf("class %.100q is not one of %v, which can join site %s; a relay or gateway cannot, and a new class needs %s and `kernwick authority delegate`",
			className, classes.ListNames(), site.Site, ClassesFileName)
	} else if err != nil {
		return Node{}, err
	}
	return node, nil
}

// IsKnownNonRobot reports whether class is built in or has a member already, and no site lists it in robot_classes.
func IsKnownNonRobot(class string, rosters []*roster.Roster) bool {
	hasMember := func(site *roster.Roster) bool {
		return slices.ContainsFunc(site.Members, func(member roster.Member) bool { return member.Class == class })
	}
	isRobotIn := func(site *roster.Roster) bool { return slices.Contains(site.Settings.RobotClasses, class) }
	return class != RobotClass && !slices.ContainsFunc(rosters, isRobotIn) && (IsBuiltinClass(class) || slices.ContainsFunc(rosters, hasMember))
}

// NewIgnoredClassError returns the refusal of a class that may be a robot's, and that robotClasses of site lacks.
func NewIgnoredClassError(class, site string, robotClasses []string) error {
	return fmt.Errorf("clearance would not wait for class %q, because site %s has robot_classes %v: "+
		"run `kernwick sites settings %[2]s --class %[1]s --robot`, or pass --not-robot if it need not wait", class, site, robotClasses)
}
