package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"time"
)

// writeCertificate makes one certificate that serves every gateway, their caller and
// their authority. A gateway that another machine can reach needs all three.
func writeCertificate(dir string, hosts []string) {
	public, private, err := ed25519.GenerateKey(nil)
	check(err)
	template := &x509.Certificate{NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(0, 0, 7), IsCA: true, BasicConstraintsValid: true}
	template.Subject.CommonName = "blackbox"
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	check(os.WriteFile(dir+"/tls.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644))
	check(os.WriteFile(dir+"/tls.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))}), 0o600))
}

func callerTLS(dir string) *tls.Config {
	pair, authority := must(tls.LoadX509KeyPair(dir+"/tls.pem", dir+"/tls.key")), x509.NewCertPool()
	authority.AddCert(pair.Leaf)
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: authority}
}
