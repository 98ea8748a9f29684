//! The types of an application's outputs, which only an export needs.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::render::render_value;
use crate::{ActorId, App, CodecError, FormatKey, Payload};

type RenderFunction = dyn Fn(&[u8]) -> Result<Value, CodecError> + Send + Sync;

#[derive(Clone, Default)]
pub(crate) struct OutputTypes {
    /// With each client's name.
    by_client: BTreeMap<ActorId, (String, Arc<RenderFunction>)>,
    fallback: Option<Arc<RenderFunction>>,
}

impl App {
    /// Declares that actors emit values of type `T` to `client_name`, so that an export has their
    /// fields as columns.
    #[must_use]
    pub fn register_output<T: Serialize + DeserializeOwned>(mut self, client_name: &str) -> Self {
        let render = Arc::new(|payload: &[u8]| render_value(&T::decode(payload)?));
        let entry = (client_name.to_owned(), render as _);
        let client = ActorId::for_client(client_name);
        self.output_types.by_client.insert(client, entry);
        self.add_payload_format::<T>([FormatKey::Output(client)])
    }

    /// Sets how an export renders the outputs of undeclared types, as a language binding does.
    /// `render` follows the rules of [`State::render`](crate::State::render).
    #[must_use]
    pub fn render_outputs_with(
        mut self,
        render: impl Fn(&[u8]) -> Result<Value, CodecError> + Send + Sync + 'static,
    ) -> Self {
        self.output_types.fallback = Some(Arc::new(render));
        self
    }

    pub(super) fn find_output_name(&self, client: ActorId) -> Option<&str> {
        self.output_types.by_client.get(&client).map(|(name, _)| name.as_str())
    }

    pub(super) fn render_output(
        &self,
        client: ActorId,
        payload: &[u8],
    ) -> Result<Value, CodecError> {
        let OutputTypes { by_client, fallback } = &self.output_types;
        let render = by_client.get(&client).map(|(_, render)| render).or(fallback.as_ref());
        render.ok_or_else(|| CodecError::new("App::register_output has not declared their type"))?(
            payload,
        )
    }
}
