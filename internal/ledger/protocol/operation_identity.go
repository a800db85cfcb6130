package protocol

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// MaxCertificateBatchCount bounds the certificates of one operation, so that its entry delays no closure.
const MaxCertificateBatchCount = 1024

// IdentityChange is a mutation of a site's issuer, certificates or tokens. No delayed copy of one can revive a key, so none needs a ticket.
type IdentityChange interface {
	mutation
	isIdentityChange()
}

// SetIssuer replaces the site's issuer, unless that has later roots. The gateway has verified its signatures.
type SetIssuer struct {
	// Encoded is the result of roster.Issuer.Append.
	Encoded []byte `cbor:"1,keyasint"`
	// HasNewRoot means that the gateway knows no site with the issuer's latest root. Only the first site by name may commit that.
	HasNewRoot bool `cbor:"2,keyasint,omitempty"`
}

// DecodeIssuer fails if o is invalid.
func (o *SetIssuer) DecodeIssuer() (*roster.Issuer, error) {
	reader := codec.NewReader(o.Encoded)
	issuer := roster.ReadIssuer(&reader)
	return issuer, reader.Finish()
}

func (o *SetIssuer) validate(string, *Limits) *Error {
	if _, err := o.DecodeIssuer(); err != nil {
		return NewError(Invalid, "issuer", err)
	}
	return nil
}

// RecordToken adds a token to the site's roster, unless that has its digest.
type RecordToken struct {
	Token roster.Token `cbor:"1,keyasint"`
	// Generation is that of the root which has signed the token, or nil for a join token. The ledger refuses a retired one.
	Generation *identity.Generation `cbor:"2,keyasint,omitempty"`
}

func (o *RecordToken) validate(string, *Limits) *Error {
	// A roster that its own reader refuses would stop every relay of the site.
	reader := codec.NewReader(roster.AppendTokens(nil, []roster.Token{o.Token}))
	roster.ReadTokens(&reader)
	if err := reader.Finish(); err != nil {
		return NewError(Invalid, "token", err)
	}
	return nil
}

// Join enrolls a leaf as one use of a join token, or repeats that use. It is answered with Member.
type Join struct {
	Token     roster.TokenDigest `cbor:"1,keyasint"`
	Name      string             `cbor:"2,keyasint"`
	Class     string             `cbor:"3,keyasint"`
	PublicKey identity.PublicKey `cbor:"4,keyasint"`
}

// ToEnroll returns the enrollment that o asks for.
func (o *Join) ToEnroll() *Enroll {
	return &Enroll{Name: o.Name, Class: o.Class, PublicKey: o.PublicKey}
}

func (o *Join) validate(siteName string, limits *Limits) *Error {
	return o.ToEnroll().validate(siteName, limits)
}

func (o *Join) describeOrder() CallOrder {
	return CallOrder{Members: []string{o.Name}, MemberRule: EnrollsMember}
}

// InstallCertificates adds renewals of leaves to the site's issuer, and drops those that their members have presented.
type InstallCertificates struct {
	Certificates []roster.IssuedCertificate `cbor:"1,keyasint,omitempty"`
}

func (o *InstallCertificates) validate(string, *Limits) *Error {
	for _, issued := range o.Certificates {
		if issued.Validity.NotAfter < 0 {
			return Errorf(Invalid, "certificates", "the expiry %d of member %d is negative", issued.Validity.NotAfter, issued.Index)
		}
	}
	return checkCertificateCount(len(o.Certificates))
}

// CertificateUse describes the certificate that a member has presented last.
type CertificateUse struct {
	Index memberset.Index `cbor:"1,keyasint,omitempty"`
	// Validity is zero for a member that has joined, and has not connected since.
	Validity identity.Validity `cbor:"2,keyasint,omitzero"`
	// CanRenew means that the member takes a renewal from its links.
	CanRenew bool `cbor:"3,keyasint,omitempty"`
}

// ReportCertificates is a relay's report of its own certificate and of its devices'.
type ReportCertificates struct {
	Uses []CertificateUse `cbor:"1,keyasint"`
}

func (o *ReportCertificates) validate(string, *Limits) *Error {
	return checkCertificateCount(len(o.Uses))
}

func checkCertificateCount(count int) *Error {
	if count > MaxCertificateBatchCount {
		return Errorf(TooLarge, "certificates", "%d certificates exceed the limit of %d", count, MaxCertificateBatchCount)
	}
	return nil
}

// CertificatesQuery is answered with Certificates.
type CertificatesQuery struct{}

// CertificateList has, by index, each current member that has joined or was reported.
type CertificateList struct {
	RosterVersion uint64           `cbor:"1,keyasint"`
	Uses          []CertificateUse `cbor:"2,keyasint,omitempty"`
	// FirstSite is the first by name of the sites that the ledger knows.
	FirstSite string `cbor:"3,keyasint,omitempty"`
}

func (*SetIssuer) isOperation()           {}
func (*RecordToken) isOperation()         {}
func (*Join) isOperation()                {}
func (*InstallCertificates) isOperation() {}
func (*ReportCertificates) isOperation()  {}
func (*CertificatesQuery) isOperation()   {}

func (*SetIssuer) isIdentityChange()           {}
func (*RecordToken) isIdentityChange()         {}
func (*Join) isIdentityChange()                {}
func (*InstallCertificates) isIdentityChange() {}
func (*ReportCertificates) isIdentityChange()  {}
