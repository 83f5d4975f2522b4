//! Unit vectors, generated on demand or loaded from a file.

pub const DIMENSION: usize = 384;
/// A prime, so that a strided sample covers many topics.
const TOPIC_COUNT: usize = 257;

pub type Vector = [f32; DIMENSION];

pub struct Dataset {
    pub count: usize,
    pub query_count: usize,
    /// Indexes from `count` upwards are the queries.
    pub get_vector: Box<dyn Fn(usize) -> Vector>,
}

impl Dataset {
    pub fn open(source: &str, count: usize, query_count: usize) -> std::io::Result<Self> {
        let get_vector: Box<dyn Fn(usize) -> Vector> = match source {
            "wide" => Box::new(generate_vector),
            "narrow" => Box::new(add_common_centre(generate_vector)),
            "topics" => Box::new(generate_topic_vector),
            "narrow-topics" => Box::new(add_common_centre(generate_topic_vector)),
            path => {
                let bytes = std::fs::read(path)?;
                let rows = bytes.chunks_exact(4 + size_of::<Vector>()).take(count + query_count);
                let mut vectors: Vec<Vector> =
                    rows.map(|row| bytemuck::pod_read_unaligned(&row[4..])).collect();
                assert_eq!(vectors.len(), count + query_count, "number of vectors in {path}");
                fastrand::Rng::with_seed(1).shuffle(&mut vectors);
                Box::new(move |index| vectors[index])
            }
        };
        Ok(Self { count, query_count, get_vector })
    }

    pub fn iter_vectors(&self) -> impl ExactSizeIterator<Item = Vector> {
        (0..self.count).map(&self.get_vector)
    }
}

/// Each component is a sum of eight uniform bytes, which is close to Gaussian and much faster.
fn generate_vector(index: usize) -> Vector {
    let mut rng = fastrand::Rng::with_seed(index as u64).fork();
    normalize_vector(std::array::from_fn(|_| {
        f32::from(rng.u64(..).to_le_bytes().map(u16::from).iter().sum::<u16>()) - 1020.0
    }))
}

/// The topic explains 45% of the variance, as in the load generator.
fn generate_topic_vector(index: usize) -> Vector {
    let topic = generate_vector(usize::MAX / 2 + index % TOPIC_COUNT);
    normalize_vector(add_scaled(&generate_vector(index), 0.9, &topic))
}

/// Raises the mean cosine from 0 to 0.8.
fn add_common_centre(get_vector: fn(usize) -> Vector) -> impl Fn(usize) -> Vector {
    let centre = generate_vector(usize::MAX);
    move |index| normalize_vector(add_scaled(&get_vector(index), 2.0, &centre))
}

pub fn compute_dot_product(left: &Vector, right: &Vector) -> f32 {
    let mut sums = [0.0; 16];
    for (left, right) in left.as_chunks::<16>().0.iter().zip(right.as_chunks::<16>().0) {
        for lane in 0..16 {
            sums[lane] += left[lane] * right[lane];
        }
    }
    sums.iter().sum()
}

pub fn add_scaled(base: &Vector, weight: f32, addend: &Vector) -> Vector {
    std::array::from_fn(|index| base[index] + weight * addend[index])
}

pub fn normalize_vector(vector: Vector) -> Vector {
    let scale = compute_dot_product(&vector, &vector).sqrt().recip();
    vector.map(|value| value * scale)
}

pub fn compute_centroid(vectors: impl Iterator<Item = Vector>) -> Vector {
    normalize_vector(vectors.fold([0.0; DIMENSION], |sum, vector| add_scaled(&sum, 1.0, &vector)))
}

pub fn compute_sine(cosine: f32) -> f32 {
    (1.0 - cosine * cosine).max(0.0).sqrt()
}
