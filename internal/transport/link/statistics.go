package link

// CountAckedBytes returns the cost of the packets that the peer has acknowledged in time.
func (l *Link) CountAckedBytes() uint64 { return l.ackedBytes }

// GetCertificateExpiry returns the NotAfter of the certificate that this node presents.
func (e *Endpoint) GetCertificateExpiry() int64 { return e.local.Credentials.Certificate.NotAfter }
