//! Reads the fields of a certificate that rustls does not expose (RFC 5280, section 4.1).

use anyhow::Result;
use recallstore_model::DateTime;

pub(crate) struct CertificateFields {
    /// Both names are in DER.
    pub issuer: Vec<u8>,
    pub subject: Vec<u8>,
    pub expires_at: DateTime,
}

impl CertificateFields {
    pub fn parse(der: &[u8]) -> Result<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
        Ok(Self {
            issuer: certificate.issuer().as_raw().to_vec(),
            subject: certificate.subject().as_raw().to_vec(),
            expires_at: DateTime(certificate.validity().not_after.timestamp() * 1_000_000),
        })
    }
}
