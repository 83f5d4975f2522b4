//! pgvector's binary wire format.

use std::error::Error;

use bytes::{BufMut, BytesMut};
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};

/// A `vector` or `halfvec` parameter. The client rounds, to save the server a cast.
#[derive(Debug)]
pub struct Vector<'a>(pub &'a [f32]);

impl ToSql for Vector<'_> {
    fn to_sql(
        &self,
        sql_type: &Type,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        output.put_i16(self.0.len().try_into()?);
        output.put_i16(0);
        if sql_type.name() == "halfvec" {
            self.0.iter().for_each(|value| output.put_u16(half::f16::from_f32(*value).to_bits()));
        } else {
            self.0.iter().for_each(|value| output.put_f32(*value));
        }
        Ok(IsNull::No)
    }

    fn accepts(sql_type: &Type) -> bool {
        matches!(sql_type.name(), "vector" | "halfvec")
    }

    to_sql_checked!();
}
