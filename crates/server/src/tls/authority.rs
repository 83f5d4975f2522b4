//! The certificate authority that `cluster init` generates.

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use recallstore_model::Member;

use crate::member_checks::parse_member_url;

/// A load balancer verifies all of its replicas against one name. No member can have this one.
const SHARED_DNS_NAME: &str = "replica.recallstore.internal";

pub(crate) struct CertificateAuthority(Issuer<'static, KeyPair>);

pub(crate) struct PemIdentity {
    pub certificate: String,
    pub private_key: String,
}

impl CertificateAuthority {
    /// Returns the certificate and the key of a new authority.
    pub fn generate_identity() -> Result<PemIdentity> {
        let key = generate_key()?;
        let certificate = build_authority_parameters(&key).self_signed(&key)?.pem();
        Ok(PemIdentity { certificate, private_key: key.serialize_pem() })
    }

    pub fn from_private_key(pem: &str) -> Result<Self> {
        let key = KeyPair::from_pem(pem)?;
        Ok(Self(Issuer::new(build_authority_parameters(&key), key)))
    }

    /// Peers verify the replica's name, and clients its host. The default validity period has no
    /// practical end, so neither an expiry nor a wrong clock can partition the cluster.
    pub fn issue_identity(&self, member: &Member) -> Result<PemIdentity> {
        let host = parse_member_url(member)?.host().to_owned();
        let mut parameters =
            CertificateParams::new([member.name.to_string(), host, SHARED_DNS_NAME.to_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, member.name.as_str());
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        // OpenSSL's strict verification requires it.
        parameters.use_authority_key_identifier_extension = true;
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.0)?.pem();
        Ok(PemIdentity { certificate, private_key: key.serialize_pem() })
    }
}

/// rcgen's default, P-384, makes a handshake several times as expensive.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// Every TLS client sees the authority's name, so it must not reveal the cluster id. With the id,
/// a client could embed an entry in a memory, which recovery would salvage after a torn write.
fn build_authority_parameters(key: &KeyPair) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    let name = format!("recallstore CA {}", &blake3::hash(key.public_key_raw()).to_hex()[..16]);
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}
