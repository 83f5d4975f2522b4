//! Reads the fields of a certificate that rustls does not expose (RFC 5280, section 4.1).

use anyhow::{Context, Result};
use recallstore_model::DateTime;
use yasna::tags::TAG_UTCTIME;
use yasna::{ASN1Result, BERReader};

pub(crate) struct CertificateFields {
    /// Both names are in DER.
    pub issuer: Vec<u8>,
    pub subject: Vec<u8>,
    pub expires_at: DateTime,
}

impl CertificateFields {
    pub fn parse(der: &[u8]) -> Result<Self> {
        let fields = split_sequence(split_sequence(der)?.first().context("it is empty")?)?;
        // The version, which is optional, has the context-specific tag 0.
        let mut fields = fields.into_iter().skip_while(|field| field[0] == 0xa0).skip(2);
        let mut take_field = || fields.next().context("it has too few fields");
        let (issuer, validity, subject) = (take_field()?, take_field()?, take_field()?);
        let validity = yasna::parse_der(&validity, |times| times.collect_sequence_of(read_time))?;
        Ok(Self { issuer, subject, expires_at: *validity.get(1).context("it has no notAfter")? })
    }
}

fn split_sequence(der: &[u8]) -> ASN1Result<Vec<Vec<u8>>> {
    yasna::parse_der(der, |sequence| sequence.collect_sequence_of(|element| element.read_der()))
}

fn read_time(reader: BERReader<'_, '_>) -> ASN1Result<DateTime> {
    let seconds = match reader.lookahead_tag()? {
        TAG_UTCTIME => reader.read_utctime()?.datetime().unix_timestamp(),
        _ => reader.read_generalized_time()?.datetime().unix_timestamp(),
    };
    Ok(DateTime(seconds * 1_000_000))
}
